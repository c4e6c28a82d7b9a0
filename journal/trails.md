# Trails: repeating writes instead of calls

## The problem

A minute's p99 stays under 100 ms only if less than 0.6 s worth of its calls take longer. A pause costs
more than its length, because the backlog drains only as fast as the survivors outrun the load. With a
quarter to spare, each millisecond beyond the first 70 makes four more of slow calls.

All runs here are `sale` at 250,000 calls a second on 8 workers, Kafka and Ceph, with temporary log
lines for the phases. Most last 28 s and have three kills, after each of which `up` starts the worker
again. The host took under 1 s from any run, but compilers and tests shared the machine with most.
*Slowest* is the p99 of the worst 50 ms, and *slow for* adds up the 50 ms whose median was over 100 ms.

| before, in ms | kill to view | view to loaded | view to running | slowest | slow for |
|---|--:|--:|--:|--:|--:|
| kill at 5 s | 33 | 84 | 454 | 561 | 1.35 s |
| at 13 s | 35 | 97 | 446 | 561 | 2.35 s |
| at 23 s | 29 | 144 | 510 | 942 | to the end |

The rollback, 24 to 46 ms, hides behind the load. So replay was 70% of the pause. It runs at the speed
of the engines, and a checkpoint is 0.14 to 0.64 s old.

## The options

- **Closer checkpoints.** [Tried before](failure-detection.md#the-first-tenth-of-a-second), without a
  clear gain. Storing and announcing one takes 110 to 140 ms, so some replay stays. And each is another
  object for a load to read, while Ceph gave only about 3,000 GETs a second. Not tried again.
- **A warm standby of each partition.** It removes the load, which was the smaller part, and doubles the
  memory. Not built.
- **Keep the writes, on two workers.** A checkpoint already notes every write. Each worker now also
  keeps them by epoch, as its *trail*, and sends each epoch's to one *keeper*, inside a parcel that
  travels anyway. A recovery rolls back and loads as before, and then applies those writes.

[Rollback](rollback.md) had rejected "a record of what survivors sent". That was a record of messages,
which needs the same steps again. Writes need none, and can be dealt out by partition.

What keeps it small is that nothing depends on it. Members spend one step on handing trails to the new
owners, and all go as far as the shortest. The old replay does the rest, or everything if an author and
its keeper are both gone.

- A leg leaves before its cut counts, so it is used only if the cut that counted is of the same view.
- Carried calls are state too, and may be many. They are not sent. A redo just ends on an epoch that
  carried none.
- Survivors roll back and then redo their own writes, which looks silly. But it needs no undo for each
  epoch, and it happens while they wait for the store.
- A redo sends no replies. Gateways ask again for those that died with the worker.

The simulator found a planted mistake in the first rule, in the second, and in "as far as the shortest",
at seeds 36, 62 and 14. With none planted, 5,000 seeds pass, with 22,540 redos. A later test in the
engine compares a redo's state and next checkpoint with the first run's, on heirs that lack their large
values too. It found nothing, and fails if a redo keeps carried calls or skips a large value's removal.

## Measured

One build, with the bound on trails at zero or at its usual 32 MB, in turns. It has the two changes
below.

| in ms | view to running | slowest | slow for, s | the run's p99 | slowest at the return |
|---|---|---|---|--:|---|
| replay | 293, 289, 240 | 395, 379, 336 | 0.70, 0.75, 0.75 | 317 | 135, 124, 155 |
| **redo** | 72, 75, 74 | 257, 186, 178 | 0.25, 0.10, 0.15 | 119 | 63, 44, 66 |
| replay | 272, 286, 207 | 381, 354, 276 | 0.85, 0.85, 0.35 | 307 | 152, 130, 96 |
| **redo** | 67, 87, 109 | 159, 197, 179 | 0.15, 0.15, 0.25 | 128 | 110, 64, 54 |

Nothing was refused, and at most one epoch was replayed. Killing the worker that appends the cuts was no
worse. These p99s have three kills in 28 s. `cargo xtask figures --seconds 36 sale-with-kill` has one,
and gave 86 ms, with a longest gap of 112.

With no compiler running, a run of 40 s with a kill at 36 s had a p99 of 50 ms. Loading took 96 ms, the
slowest calls 160, and those at the return 64.

**Late kills on a crowded machine still miss.** Two runs of 60 s, beside release builds, had a kill at
52 s. The first was before the changes below. Loading took 196 and 135 ms, and the survivors then barely
outran the load: slow for 2.8 and 1.85 s, and a p99 of 339 and 196 ms. The pause is now nearly all
loading, which grows with the state.

A worker that is cut from the store leaves 3 s of epochs, whose replay had taken 4.7 s. The longest gap
is now 358 and 405 ms, in two trials. Two kills at once gave 178 ms, a kill during a recovery 278, and a
freeze 1,022.

The price is two trails on each worker, and each write crossing the network once more. The runs above
show no cost in the median, but they are too noisy to show a small one, and it is **not measured between
machines**. A redo does not notice code that is not deterministic, which now
only a replay or the sample does.

## Checking the writes

At first a redo checked nothing. In the scenario `damaged_writes`, one changed byte in a kept reply's ID made that
call run twice.

- **Compute the epoch's digest again, from the redone state.** It costs nothing while running. But that digest leaves
  out part of what is stored, such as a call's fingerprint, and damaged bytes would be parsed and applied first.
- **A checksum that the supplier checks.** It misses damage on the way to the new owner, and a part that never arrives.
- **Hashes that add up**, which we chose. The author hashes each partition's writes, keyed by the view, the epoch and
  its digest, and keeps the sum. The new owner hashes what it receives, keyed by the cut that counted. One more step
  adds up the differences. Unless they cancel, all members replay, and log an error.

While running, that is one xxh3 pass over the written bytes, and about ten bytes in a frame. A recovery takes one more
step, while partitions load. Neither was timed. It does not check the code that notes or applies writes; the
simulator's audit does. The simulator damages some redos, and fails if an undamaged one is refused, since a silent
fallback would hide bugs.

## Loading read twice what it needed

A load wants the hashes of IDs and not their replies. But each segment's hashes lay behind its replies,
and requests are joined across gaps of 256 KB, so it read the replies too. An object's hashes now lie
together. At 52 s an heir read 8.5 MB where it had read 18. Sorting hashes was 16% of the loading
threads' time, and short pages now sort without branches; we did not time that apart.

An heir still makes about 40 GETs, and seven heirs queue at the same objects. Over half are for
checkpoints that have not been merged, two for each. Laying rows and hashes side by side there is
untried.

## The worker's return

With trails alone it still cost up to 160, 184 and 109 ms. The pause was a new Kafka consumer, 10 to 50
ms. A shard that opens late also stays behind long after, since each gives an epoch an equal share.
Readers are now opened when the move is ready, and skip forward when its view comes. We did not keep
spare consumers at all times: one that has sat through an outage may be stuck, and would be found so in
the middle of a recovery.

The quick checkpoints before a move then looked needless, and in one crowded run they came with a second
hump of 317 ms. So we tried one checkpoint, and the view 80 ms later (10f76bc). The slowest calls at
each return, in ms:

| | at 250,000 a second | at 380,000 |
|---|---|---|
| one checkpoint | 73, 66, 76, 57, 44, 61 | 115, 487 |
| **until one is young** | 103, 55, 57, 110, 62, 58 | 73, 218 |

That is a little better at ease, and worse near the limit, probably because no checkpoint is young while
there is a backlog, so the old rule waits it out. It also needed the old rule beside it, for moves that
take a trail away. We removed it.

## The store down for 38 s

The bound on unsaved time had never been reached at peak. It was, after 35 s, and calls got `retry`. But
they went on getting it for **14 s after the store was back**. Workers take turns over a late
checkpoint, to spare the calls, and did so with no call running. After a longer outage that could have
broken the promise of 30 s. The turns now fit within a third of the time that is left until the bound,
and the same fault gave 2 s. Ceph itself took 6 s to come back. `chaos` reports both runs as a miss,
since its target for this fault is no pause at all.

## The store down for a minute, and then two workers lost

An [independent check](promise-check.md) lost a worker and its keeper after a long outage of the store, and commits took
29.1 s of the promised 30. All epochs since the last checkpoint had to be replayed. Any other pair would have fared no
better, since a trail held only the first 32 MB.

- **A lower bound on unsaved time.** It would stop commits sooner in every outage of the store, and a failover of Ceph takes 3 to 6 s.
- **Two keepers at all times.** Every write would cross the network once more, for a replay that is usually short.
- **A second keeper once the trail is long**, which we chose. When its epochs have taken 2 s, the author sends the trail
  to a second keeper from its start, two legs in each epoch. A trail may hold 256 MiB, and is cut back when memory is short.

`chaos --replicated --workers 8 --rate 250k --fans 300k --fault store-down-then-two-workers`, one trial of each, on a quiet
32-core VM. Times are in seconds.

| | Ceph starts | rollback, and replay or redo | until a new call commits | in all | from Ceph's return |
|---|--:|--:|--:|--:|--:|
| replay (03186eb) | 7.4 | 26.4 | 6.5 | **40.3** | 32.9 |
| **redo** | 7.1 | 4.0 | 7.7 | **18.8** | 11.7 |

The first row broke the promise. Losing an author and both its keepers, or all workers, still cost that replay, and so
**could still break it**. After the redo the cluster is still at its bound, so it stores a checkpoint of the whole outage before it takes input, and
then works through the backlog. We did not time those two apart.

The second keeper has since been replaced by [spilling long trails to the log](spilled-redo-logs.md), which outlives all workers.
