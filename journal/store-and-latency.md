# What the store costs a call

## The problem

At 175,000 calls a second, checkpoints had doubled the p99 and compaction had doubled it again, where
10% each is allowed. Kafka and three Ceph replicas share one virtual disk, and we blamed Ceph's writes.

Separate runs differ by half with nothing changed. So a throwaway build took its settings from a file,
and one run of `sale` went through the variants in shuffled turns of 4 or 5 s. Its p99s are estimated
from intervals of 10 ms, and work that one turn puts off falls to the next. The machine ran nothing
else, but its host took cores away at times. Turns of one variant still differ by half.

## Who uses the disk

From `perf record -e block:*`, over 8 s. We took the device to serve one request at a time.

| | requests a second | MB/s | share of the time |
|---|--:|--:|--:|
| flushes, about nine in ten Kafka's | 5,723 | | 32% |
| Kafka's data and inodes | 6,200 | 37 | 34% |
| Ceph's commits | 870 | 4 | 5% |
| Ceph's data | 60 | 52 | 1.4% |
| reads and discards | 105 | 14 | 1% |

Most of our suspects were innocent. In another trace Ceph wrote 3.07 times what it was given, so its
log and RocksDB add no bytes to speak of. No request took over 5 ms. **The log keeps the disk two
thirds busy by itself**, so a burst of anything makes a queue. We changed none of Ceph's settings.

## What was tried

| first run | p99, ms | each turn |
|---|--:|---|
| as it was | 104 | 110, 81, 79 |
| no compaction | 66 | 72, 66, 55 |
| nor clean-up or trimming | 51 | 53, 49 |
| nor checkpoints | 54 | 46, 67 |
| merged objects of 1 MB, and checkpoints spread over 400 ms | 128 | 139, 87, 64 |
| zstd, and merging sixteen at a time | 184 | 202, 60, 61 |
| `SCHED_IDLE` for Ceph and the workers' store threads | 66 | 64, 66, 70 |

Checkpoints alone cost nothing here. In the slowest 3% of moments, 2.7 merged objects were being
stored at once, against 0.7 usually: workers find their merges due together, and chance had not kept
them apart. Now each worker has a slot in each half second, counted from the last checkpoint.

| second run, with zstd, slots, and deletes one by one | p99, ms | each turn | merged, MB/s |
|---|--:|---|--:|
| like that | 98 | 97, 88, 70, 116 | 26 |
| without slots | 117 | 129, 120, 112, 72 | 25 |
| **a job's least rate 2 MB/s, from 6** | 82 | 65, 95, 73, 70 | 13 |
| deletes sixteen at once | 87 | 66, 99, 85, 69 | 25 |
| idle IO priority for Ceph | 102 | 98, 90, 68, 114 | 23 |
| `SCHED_IDLE` for Ceph and the store threads | 78 | 98, 63, 74, 70 | 27 |
| no compaction, at the end | 63 | 58, 71, 61 | |
| nor checkpoints | 60 | 64, 60, 55 | |

We kept zstd, the slots and the lower rate, but not for large values, which are only copied. The rate
partly just puts work off, and has not been through a long run. Deletes one by one (f9741cc) went again.

**Compaction still misses the 10%.** `SCHED_IDLE` did best both times while IO priority did nothing,
and it shortened epochs from 6.3 to 5.3 ms. So what is left is probably a matter of which thread gets
a core, though twenty were free. We did not keep it: on a full machine it could starve a recovery's
loads and Ceph's heartbeats. An idle thread for merges alone is the next thing to try.

One thing is unexplained. In the second run's last turns Ceph used 2.8 cores while it was sent nothing.
An idle store, and one under a light load, did not do that.

## Fewer bytes

Blocks from a real sale, packed in several ways, in KB:

| | plain | LZ4 | shared prefixes, LZ4 | **zstd, level 1** | prefixes and columns, zstd |
|---|--:|--:|--:|--:|--:|
| a checkpoint's rows | 1,273 | 401 | 383 | **236** | 234 |
| its replies | 791 | 367 | 354 | **295** | 288 |
| merged rows | 10,079 | 2,904 | 2,698 | **1,670** | 1,559 |
| merged replies | 6,200 | 2,853 | 2,722 | **2,215** | 2,105 |

We expected the layout to matter, but the gain is all in coding digits. Checkpoints fell from 14.5 to
10 MB/s. The price is processor time: a step of a merge, which now holds more entries, takes 65 ms
where it took 16.

Sweeping and merging sixteen at a time cut a sale's writes only from 4.5 to 3.8 times, and took a
restore of profiles from 42 GETs to 74. We stayed with eight.

## After a bulk load

`all-buy` had fallen 1.5 s behind just after 2.4 GB of profiles were written. We saw it again in one
run of two, at 1 s. In that second the disk discarded 2.2 GB, presumably because Kafka was deleting the
log of the set-up. The other run discarded at most 86 MB/s, and had a p99 of 115 ms. So it is the
loading that costs, once, and not the profiles. Trimming is not paced by bytes; that would keep more log.

Compaction was also merging those profiles into runs of 16 MB, at 48 MB/s for as long as we watched.
Runs of large values are now left alone from 1 MB up. The price is that partitions share objects for
longer, so more is copied after a move.
