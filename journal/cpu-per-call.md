# The CPU time of a call

## The problem

We aimed to halve the workers' CPU time for each call of `sale`, against cb628a7. **We saved a fifth.** Earlier work had looked
only at [the engine](engine-speed.md), so this time we profiled the whole process: 8 workers, 250,000 calls a second, Kafka
and Ceph, on one 32-core VM.

| µs a call | cb628a7 | 556f0d0 |
|---|--:|--:|
| the engine's thread | 19.5, 19.8, 19.8 | 14.2, 14.3, 13.6 |
| all other threads | 6.9, 6.2, 6.3 | 6.6, 6.8, 6.4 |
| **the workers** | **26.3, 26.1, 26.0** | **20.8, 21.1, 20.1** |
| p99, ms | 87, 80, 60 | 58, 67, 59 |

Those are three runs of 12 s in turns, from `/proc`. The new commit also has bounded epochs, previews, reads and keyed hashes.

## Spinning

A quarter of the profile was the engine's thread [staying awake between steps](appends.md). That had shortened epochs when an epoch
began after its input's append. With [previews](previews.md) it runs during the append, so we measured again, changing the way of
waiting every 2 s within one run. Each cell is the engine thread's time in the kernel, in µs a call, and the median p50 in ms.

| | Kafka, first run | Kafka, second run | the embedded log |
|---|---|---|---|
| spin for 1 ms | 6.3, 28.3 | | 9.0, 7.2 |
| spin for 0.1 ms | 4.0, 27.5 | | |
| **sleep** | 3.4, 28.1 | 3.5, 32.8 | 7.4, 7.7 |
| sleep on one missing peer's socket, for up to 1 ms (cf134ad) | | 3.5, 33.5 | 6.8, 8.0 |
| the same, for up to 3 ms | | 3.1, 33.0 | |

Spinning buys nothing on Kafka, and half a millisecond on the embedded log, so it went (e0edf43). We had expected the last two rows to
save 0.7 µs, since a step then wakes a worker fewer times. They saved too little to be worth delaying everything else.

## The engine

Its profile is flat. Under callgrind no function has over 6% of a call's 31,000 instructions, and in a real worker only copying,
the allocator and writing the state have over 2% of the time. We tried what was cheap:

- real prefetches in place of reads, also for the ends of the logs to which each write is appended;
- one buffer for an epoch's admitted calls, and reused buffers for encoding. mimalloc hands out all of a page's free blocks before
  one that was just freed, so a short-lived allocation is usually a cache miss;
- a quick check for ASCII, which saves 1,000 instructions a call;
- closing a packed page's gaps without hashing its keys again, which saves about 150.

**We cannot show that these helped.** The instructions fell by only 1%, since other features added theirs meanwhile. The engine
thread's own time was 11 µs a call before and after the reused buffers, on hosts that differ by more than any one of these changes.
[Groups](groups.md) move the promoter's work, and do not remove it.

## Snapshots

They take about 4.5 µs, half of it in zstd. On 562 real blocks, a match table of 10 bits compressed 409 MB/s against 274 and 366, to the
same size, so we took it. Level -1 reached 479 MB/s but wrote 14% more, and [the disk is what calls wait for](store-and-latency.md).
The larger cost is that compaction writes each entry about four times. Merging less would give a recovery more to read, so we left it.

A lower priority for the store's threads changed nothing at 500,000 `all-buy` calls a second: p50 was 46 ms against 45.

## What stands between this and 1,000,000 a second

At 500,000 `all-buy` calls a second on 16 workers, each second's p99 was 67 to 126 ms. A call took 24 µs in the workers, 6.5 in Kafka and 4 in
the gateways, and in other runs about 3 in Ceph and 2.6 in the load generator. That is 40 µs, so 32 processors would do 800,000 with no
waiting at all, and workers in lockstep begin to wait for processors long before that. No one part is the bottleneck. The gateways'
profile is flat too, and a quarter of it is waking threads.

What we would try next: shared memory between the workers of one machine, since a frame costs about 28 µs of kernel time; arguments
between functions in a binary form; one reader of the control log on a single machine too; and profile-guided builds.
