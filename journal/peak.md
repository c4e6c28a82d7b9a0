# The sale at peak: from 880 ms to about 80

The engine alone could nearly do 250,000 calls a second. The whole system, on one 32-core virtual
machine with Kafka and Ceph on one disk, had a p99 of 878 ms. This is what lay between.
[The final figures](../docs/benchmarks/one-machine.md) are apart, and so are [the engine's own](engine-speed.md).

The machine ran nothing else, but its host did. Each figure is one run of 4 to 48 s, most with 1M
fans, and several changes often went in together. **No single move was confirmed by alternating
runs**, so trust the counters more than the latencies.

| after | workers | p50 | p99 |
|---|--:|--:|--:|
| the start (9M fans) | 8 | 243 ms | 878 ms |
| keeping freed memory, and fewer appends and epochs (9M fans) | 8 | 118 ms | 315 ms |
| touching memory ahead, and a cheaper engine | 12 | 46 ms | 72–198 ms, by second |
| spreading the store's writes | 12 | 52 ms | 65–122 ms, by second |
| checking the promoter once, and gentler compaction | 12 | 42 ms | 71 ms |
| trimming stream by stream (9M fans, 60 s, three runs) | 12 | 38–49 ms | 71–121 ms |

## Page faults

The engines took 20,000 faults a second, and the store's threads spent 80% of their time clearing
pages: mimalloc gives memory back after a second, and a checkpoint wants it again. Keeping it left 25
faults a second. But the state grows, and at 500,000 calls a second first touches were still 28% of
the engines' time. So a thread now touches what the allocator will hand out next. The engines take 0
to 3 faults a second.

It costs up to 248 MB a process, and freed memory stays until the process is quiet or near its limit.
Kafka's heap is touched at its start too, which we did not measure apart.

## The disk

We expected Kafka's bytes to matter. Its flushes do: about three for each append on each replica, on
a disk that gave 5,000 to 9,000 a second. With checkpoints off:

| between appends, and epochs | appends a second | append | wait for the cut | Kafka's cores |
|---|--:|--:|--:|--:|
| 2 ms, 2 ms | 786 | 10.9 ms | 11.4 ms | 4.7 |
| 3 ms, 4 ms | 573 | 9.8 ms | 8.3 ms | 3.8 |
| 8 ms, 10 ms | 270 | 8.5 ms | 6.3 ms | 2.2 |

The calls' latency was much the same in all three. Both gaps now follow half of what the log takes,
so a quick log still gets 2 ms.

**The store** was the tail. With checkpoints off each second's p99 was 47 to 71 ms, and with them 72
to 198. Checkpoints wrote 47 MB/s and compaction 100, all three times over, and in lockstep: twelve
workers would each store 16 MB at the same moment. Now workers take turns at a checkpoint, merged
objects are 4 MB, and compaction rests for a random time, at 1.5 times the rate of checkpoints. A
checkpoint takes about 160 ms instead of 110, which a recovery must replay.

What did not help:

- Compression in Ceph. zstd cut the disk's writes from 480 to 330 MB/s, took 4 more cores, and
  left the tail as it was.
- Throttling Ceph to 1 MB in flight. Most seconds were under 100 ms, but checkpoints took 5 s.
- Idle IO priority for Ceph, objects of 1 or 2 MB, turns over 400 ms, checkpoints every 200 ms. None
  showed through the noise.

**Discards** were a surprise. The longest stalls, 256 to 512 ms, came in just the stretches when the
disk was discarding: Kafka was deleting a 128 MB segment of every shard, on every replica. Segments of
8 MB and lz4 on the input left stalls of 128 to 181 ms. Shards fill at the same rate, so they are now
also trimmed one by one. The worst second of three minutes was then 166 ms.

## Epochs

- **Spinning** for 1 ms before sleeping halved an epoch, from 12.6 to 6.1 ms. But the cuts then queued
  for the log, 20 ms instead of 11, and it cost five cores. Dropped, and [later taken up again](appends.md).
- **Smaller epochs** help skewed transfers: at 250,000 a second, 384 KB took 806,000 runs a second and
  2 MB took 1,279,000. They did nothing for `all-buy`. An epoch now takes 96 KB for each worker, and
  records are 64 to 128 KB. The cost is a lower ceiling where a step is slow.
- **Moving partitions** off the promoter's owner, at 62% busy, shortened epochs from 7.1 to 6.7 ms and
  cost a second with a p99 of 188 ms. At 83% it once halved them. It now waits for 75%.
- We expected growing hash tables to show. Rehashing was about 1% of the profile.

## A crowd at one entity

[Rations](rations.md) catch expensive calls, not a flood of cheap ones. We first meant to measure an
entity's capacity and limit its rate. But by arithmetic, the 300 ms needed to notice a tenfold flood
put 3 s of work in the log. A window needs no noticing: an entity has so many calls in the cluster,
and the rest wait at the gateway, or are refused. The window follows the delay that other calls see.

With a floor offered 1.2M calls a second, the p99 of unrelated transfers went from 39 to 67 ms. We did
not run that without the window. It costs a hash for each call, and may be what holds `floor` under
160,000 a second. It sees only the entity that a call names, not those that the call goes on to.

With the sale tuned it no longer held, and [was reworked](floods.md).

## Single calls

The first second over HTTP/1.1 had a p99 of 360 ms, with the generator 244 ms late. Our reading: the
table of files doubles as connections open, and the kernel pauses for each doubling. Sized at the
start, it was 162 ms and 20 ms. Over HTTP/2, more threads in the generator and six in the gateway took
uniform transfers from 177 to 82 ms. `all-buy` in single calls still missed, for
[other reasons](single-calls.md).

## Next

[What the store costs a call](store-and-latency.md) goes on from here.
