# Where a lost machine's pause goes, and sharing reads of the store

## The problem

On 96 workers a frozen machine held calls for 1.1 to 1.5 s, and the target is 0.4 s. We had only the total. So we
logged every event of a recovery, with temporary lines, on 12 eight-core VMs with 3 Kafka and 8 Ceph VMs. The load was `sale` at
250,000 calls a second with 2M fans. Each run lost four machines, 18 s apart, and each came back before the next went.
The last of the four was slow and not silent. Times are in milliseconds, of the slowest worker.

| | 4f644d1 | with shared reads (9a7ed59) |
|---|---|---|
| from the last epoch until the view is read | 135, 909, 282 | 138, 140, 186 |
| **from there** until the two steps of the redo are through | 27, 16, 26, 25 | 18, 25, 31, 31 |
| until the new readers have their first records | 61, 58, 88, 89 | 43, 59, 93, 73 |
| until the lost partitions are loaded | **797, 1,092, 904, 1,374** | **142, 296, 269, 404** |
| until the first cut is read | 1,059, 1,305, 1,113, 1,543 | 203, 358, 375, 525 |
| requests to the store, about | 5,000 to 6,000 | 100 to 650 |

The 909 ms was a backoff in the detector, which [has since been removed](suspicion.md). The requests are undercounted in both columns.

**The pause was the number of requests.** A machine's 85 partitions go to 85 workers. A partition has a few kilobytes in each
of 20 to 40 objects, and its rows and its IDs' hashes were read apart. So each new owner made about 57 requests for half a
megabyte, and the store answered about 6,000 a second. Decoding took a few milliseconds.

## Wrong guesses

- We suspected cold Kafka clients. The new readers were ready long before the load, so we left them alone.
- A cold producer on the new first worker did not show between machines either. On one machine it took 80 ms where a cut takes 8.
  So the first worker's two possible successors now connect beforehand (a2cb1fb).
- Links between hubs survive a view, and needed nothing.

## The options

Only the last was built.

- **A standby copy of each partition's rows**, fed by the redo log. It alone removes the load. But it doubles the memory for rows and the work of
  applying writes. Each new view would also load new standbys, with the same 57 requests for each partition.
- **Load on suspicion.** Notice of it takes a log append, so it would gain about 50 ms. Each false alarm would cost 5,000 requests.
- **One new owner for all of a lost worker's partitions.** That is an eleventh of the requests. But it doubles those workers' memory and
  load until a planned move evens them out.
- **Fewer objects**, by merging sooner and reading rows and hashes together. By arithmetic that leaves about 1,700 requests. One
  recovery that happened to need 1,773 loaded in 434 ms.
- **Share the reads.** The eleven new owners need the same objects. They ask one worker, which reads each object once.

Sharing costs nothing until a failure, works with any placement, and needs no agreement. Every new owner computes the same spans from
the lost worker's manifest. Objects never change and every block's checksum covers its name and place, so the reader need not be trusted. If it refuses, is
silent for 500 ms, or gives bytes that fail a checksum, the new owner reads the store itself. A reader that freezes in the middle of a recovery therefore adds half a second.

Every member also read its own manifest at each view, in order to write the next one. Those 200 requests now wait for the first checkpoint.

## Loads grew with every failure

In the right-hand column the fourth load took nearly three times as long as the first. Its readers fetched up to 120 objects, from six views.
A sweep merges the last checkpoints' small segments, and was paced by its bytes. A new view abandons it, and starts a larger one, which
is paced to take longer. With a view every 9 s, none ever reached the replies. A sweep is now paced to end within 3 s (2dc84af), which is about what it
takes anyway when it is not behind. That did not end the growth. In three later runs, with 9M fans, the first load took 132 to 254 ms and the fourth 268 to 537.
The state grows during a run too, and we did not separate the two.

## Growing

A planned view follows a checkpoint that is at most 70 ms old. On 96 workers none ever is, so after 1.5 s the view followed any checkpoint. The
newcomers then had to fetch that checkpoint's changes in the pause, from 85 different workers' objects.

The view now goes just *ahead* of that announcement (b825f81). The newcomers have had a whole period to catch up with the checkpoint
before, and the redo covers the rest. From the view until all workers ran took 91, 71, 151 and 119 ms before, and 60, 54, 67 and 56 after.

## Found on the way

- **A slow disk under Kafka's active controller.** The watchdog asks the other two controllers to depose that node, and then sends its fence to whichever of them is active. But they went on
  following a controller that still answered, so nobody was sent the fence. In two trials of three, calls took over 9 s and 1.7 million got `retry`; in the third, 2.1 s and 195,000. The node now also sends the
  fence to itself (48e5720). Three more trials gave 6.0, 5.7 and 4.5 s, and 650,000 to 820,000. So the worst case is better, the last trial was worse, and the target is still missed.
  A test covers this change only [since later](bugs/U9.md).
- Under an overload of 400,000 calls a second, the watchdog once fenced a Kafka node that had no fault.
- A new worker that read a shard had not learned an epoch's size, and refused 624 calls while the cluster grew (fixed in 2560c7d).

[The final figures](earlier-figures-at-scale.md#a-machine-of-workers-fails) miss the 400 ms in eight trials of nine. Without any load, the
worst would be about 0.45 s. So standbys are the next thing to build, and on noisy hosts they would only just do. We later built [mirrors](mirrors.md) instead, which preloads use too.

## In the simulator

With `--shared-reads` its loads ask other workers first. Those readers die, freeze and lose messages like any worker, and one answer in thirty is damaged, cut short or from the wrong place.
A failed shared load is simply made again from the store, which would hide a mistake in the sharing. So a run also fails if a load finds damage although no reader lied to it.
The first 600 seeds made 13,517 shared reads. Another 679 were refused or not answered, 130 loads noticed a lie, and every seed passed. The connections and the cache are the simulator's own, so only the node's tests cover the real ones.

## Not done

- An evicted worker still drops its partitions, so a wrong eviction costs as much as a real one. To keep them it would have to fetch
  every checkpoint's changes from each new owner, which is as many requests as a new load.
- A preload shares nothing, since each of its partitions comes from another worker. It took 1 to over 16 s while calls went on, and any
  new view starts it again.
