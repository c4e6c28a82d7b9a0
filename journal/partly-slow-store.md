# A store that is slow in part

## The problem

One slow machine of the store stopped [both later sales](whole-sale.md#sale-b-one-slow-machine-of-the-store). On one machine, we gave eight workers an S3 on which a tenth of the keys and all listings take 10 to 40 s.
At 2,000 calls a second, commits stopped for over 32 s, and two evictions blamed healthy workers. Four things made a circle:

1. **A slow request never ended.** The client gave a small request 10 s, dropped it and sent it again. So a checkpoint with one slow name did not take 40 s, but for ever. So did each listing.
2. **Input stopped after 24 s of running time.** That limit dates from recoveries that ran calls again. They now [apply outputs](recorded-outputs.md): four workers on an overloaded machine redid 18 s of a sale, about 420 MB, in 0.68 s.
3. **A lone late worker was [evicted on a guess](same-object.md) after 14 s,** and the new view began the checkpoint again.
4. **Input waits for a compaction that is behind,** and did so even if that only waited for one object. We found this by reading.

## The options

| | |
|---|---|
| Raise the 24 s | Not built. It bounds neither memory nor a recovery, and the checkpoint would still never end. |
| Store a late part under a second name too | Not built. It would make checkpoints prompt. But each announcement would have to name its objects, which changes the log's format, backups and clean-up. It also doubles the load on [a busy store](busy-store.md). |
| Let each worker take its own checkpoints | Not built. Standbys, backups and purges rely on one epoch for all, and the slowest worker would still hold the log. |
| **Wait for the slow object, and limit what that really costs** | Chosen. No format changes. |

## The rules

- A worker still sends a request again after 10 s, but takes the first answer for a minute. Commands and probes give up as soon as before.
- Input stops for a worker's memory, which now includes [its cuts](bugs/H64.md), or for the size of a redo: 1 GiB of outputs for each worker, and 5 GiB in all. At the rate above that is 9 s, and at 250,000 purchases a second it lasts for 85 s.
  The 24 s remain as a floor, since a redo is never slower than the first run.
- A late worker is asked to write another object of the same size, now through the client that saves its checkpoints. If it can, only the name differs, and it stays. If it cannot while a peer can, it goes as soon as before.
- A fault can follow names, as a wrong policy does. So a minority that has held up a checkpoint for 150 s goes all the same, once. That now includes workers of several machines ([K34](bugs/K34.md)).
- Input does not wait for a compaction whose step has taken 3 s.

## The survey

Those rules kept a worker whose uploads hang, and whose tests pass, for 150 s instead of 14 s. Nothing told it from the owner of one slow object.

| option | |
|---|---|
| A peer reads the very name that hangs. | Not built. A slow replica delays only writes, and a peer cannot write that name without the part's bytes. |
| Evict as soon as input has stopped. | Not built. A partly slow store stops a heavy load too, so healthy workers would go just when a new view costs most. |
| **A peer tries many other names.** | Chosen. A slow machine of the store holds a share of all names, and never just one. |

A member that makes the large test, and is not late itself, also writes and reads the 256 small test objects, eight at a time. It stops at the first that takes 2 s.
A review found that this passed a store whose slow names take 20 kB a second, and healthy workers went again. So each name must first take a sixteenth of the late part, up to 256 KiB, at the rate that the large test demands.
`a_survey_finds_a_name_that_is_slow_only_by_the_byte` tests that.
If all are prompt, a lone late worker goes after 14 s, as it used to. A minority on several machines goes after 20 s, plus 3 s for each 10 MiB of a part, provided that no member has failed a large test.
We first left that proviso out, and three tests of a busy store failed: small objects are prompt there too.

## Very few slow names

The survey assumed that a slow name is never alone. It misses a slow part with 0.3% of the names about half of the time, which is one disk in a store of a thousand, with three replicas. A larger survey only moves that limit.

So the late worker now makes the comparison itself. Once a request of its save has been open for 4 s, it writes and reads up to 256 KiB through the same client, under a name that looks like a part's.
If that works while the request stays open, it has found a slow name, and reports that as a failed survey. A worker whose saver is stuck, or for which all parts hang, reports nothing and goes after 14 s. So does one that fails the large test.

The report ends as soon as input has stopped. We rejected that rule above, for a store in which the next view would be slow too. Here the peer's survey has passed, so new names end the pause.

## Measured

Each row is one run on a shared machine with that S3 and the embedded log. The builds with the fix were debug builds.

| | workers | calls a second | fault | longest pause | evictions |
|---|--:|--:|--:|--:|--:|
| before | 8 | 2,000 | 90 s | over 32 s | 2 |
| after | 8 | 2,000 | 90 s | 0.5 s | 0 |
| after, with two workers killed meanwhile | 8 | 2,000 | 240 s | 0.7 s | those two |
| after | 16 | 5,000 | 600 s | 1.2 s | 0 |

At the end of the last run we killed all workers. Commits resumed 5.6 s after the store was well, and the sale's 3.3 million calls passed their check.

### With 24 workers

These three runs used a release build of faa61d04, 1,024 partitions, the replicated log, 5,000 calls a second and ten minutes of the fault. Then all workers were killed and wiped.
The 35 processes shared seven cores with builds and other tests. **No run was clean,** and we had no quiet machine to show that only the load was to blame.

| run | load average | evictions for the store, during the fault | as silent | longest pause | commits after the crash |
|---|--:|--:|--:|--:|--:|
| 1 | 90 to 220 | 0 | 1 | 9.5 s | 14 s |
| 2 | 100 to 225 | 0 | 0 | 8.6 s | **none in 120 s** |
| 3 | 190 to 1,740 | 0 | 1 before the fault | **77 s** | **53 s** |

The first run's 3.25 million calls passed their check. In the others we also made the names of the probe and the large test slow, which led to [H92](bugs/H92.md).

Two clusters with Ceph started on the same cores near the end of the second run. The restarted workers then needed 33 to 117 s to read the control log, against 7 s in the first run, and the log's term rose from 3 to 22.
A slow store makes that read longer, since trims wait for checkpoints and listings. The workers had recovered after 143 s. The load had given up on 209,109 calls by then, and its check failed with seven more charges than tickets in its replies, and seven unexpected `sold` replies.
That fits seven unanswered purchases that had committed, but that cluster was gone before we could look them up. So we made a load give up on three workers, and got the same two complaints for one seat. A lookup found its buyer, committed three epochs earlier.

The third run met a machine that was almost out of memory, and has no verdict. After the crash its S3, a Python script, left requests unanswered, and the cluster [shrank to two workers](bugs/unexplained.md#later-attempts).

### With 24 workers on quiet cores

`cargo bench -p larkspur --bench slow_store` now makes such runs, with an S3 in memory that is written in Rust. These had eight cores to themselves, on a machine whose other cores and disk were busy.
They used release builds, 1,024 partitions and the replicated log. Each ran once, ended with all workers killed and wiped, and passed the sale's check.

| `--fault` | build | calls a second | fault | longest pause before the crash | views that evicted for the store | commits after the fault | of which reading the control log |
|---|---|--:|---|--:|--:|--:|--:|
| `slow-names`, as above | 34ad6f78 | 5,000 | 10 minutes | 0.08 s | 0 | 5.6 s | 3.2 s |
| `slow-listings` | 34ad6f78 | 5,000 | 6 minutes | 0.17 s | 0 | 12.9 s | 9.2 s |
| | 05b7f8eb | 5,000 | 10 minutes | 0.18 s | 0 | 3.5 s | 1.6 s |
| `starved` | 34ad6f78 | 1,000 | until 60 s after the crash | 0.02 s | over 20, down to one worker | 11.4 s | |
| | 05b7f8eb | 1,000 | the same | 0.02 s | 0 | 1.4 s | |

So the original fault was already survived, and the recoveries of 53 and 143 s needed the starved machine. But both weaknesses that those runs had hinted at were real.
The control log grew for as long as a listing took ([H99](bugs/H99.md)), and evictions for a starved store fed on each other ([H98](bugs/H98.md)). `slow-listings` is the original fault with listings that never end.

## What it costs, and what is left

- A longer outage of the store puts more into the log and into the next recovery, and makes the next checkpoint larger. A part is still bounded only by its worker's limit on unsaved writes ([K43](bugs/K43.md)).
- A survey misses a slow part that has 2% of the names once in 180 times, and one that has 0.3% about half of the time. That costs one eviction, but only once input has stopped.
- A survey writes up to 64 MiB. For a part of tens of megabytes each write gets under 100 ms, so a sound store with much latency can fail it.
- While surveys fail, a worker whose uploads hang in a way that no test shows goes after 150 s. Backups and drains wait meanwhile, and so do calls if memory fills.
- A recovery that needs a slow object waits for it, and may cost one eviction.
- A clean-up still waits for a listing of the whole store. If each of 67 pages takes 25 s, the store grows for half an hour. The log [no longer does](bugs/H99.md).
- The rate of a redo is from one run on one machine. We did not repeat the sale on separate machines, or on Ceph.
