# A check of rows on disk and parked calls

An independent check of [rows on the local disk](rows-on-disk.md) and [parked calls](parked-calls.md), on real processes. Each line is a first run, on a machine with a load of 40 to 220 on 32 cores, so the times say little.
It found no wrong answer and no lost call.

## The recorded checks, with 64 KiB for rows

| | build | seed | result |
|---|---|---|---|
| every feature in Python | cd0cab2c | 110311 | 195,327 calls and 50,944 reads agree with a serial run. |
| Larkspur, `workers` | cd0cab2c | 110312 | **Failed** one of 26 checks of even shares: [B311](bugs/B311.md). All else held, over 391,024 requests and 47 faults. |
| Larkspur, `memory` and `cold` | 60f9eb31 | 110312 | All held, over 1,717,240 requests and 101 faults. |

Larkspur's checker restarts nodes with an empty environment, so it would have lost `EPOCHWRIGHT_ROW_MEMORY` at its first fault. We ran a copy that passes it on. The workers' logs show that rows went to their disks.

## Faulty disks, at 60f9eb31

| what we did | result |
|---|---|
| The Python check, seed 110313, with 16 KiB for rows. Three workers had small ext4 file systems, with reads of 3 to 20 ms. We filled and froze those, and overwrote single bytes, zeroed the files or put back older contents, beside kills and slow machines. | 41,068 calls and 8,081 reads agree. Workers restarted nine times for their disks. The longest wait after a fault was 4.5 s. |
| No memory for rows, and reads of 20 ms: one ID sent four times at once with two sets of arguments, gateways killed within 80 ms of a cold batch, 300 watches, timers. Then a job, an ordered import and a purge at once, with a damaged disk and a kill. Then an upgrade that builds an index, with a damaged disk. | Each call ran once and in its order, and all 3,000 rows were right. An idle read of a cold row took 26 to 50 ms, and a call 70 to 80. |
| 300 MB of rows on three workers of 512 MiB. One disk was full while another worker was killed. Its own worker then restarted on it, with its folder and without. | No call was refused, and every row was right. Commits resumed within 0.15 s of the kill. |
| The same with all disks full, and new rows for 90 s. | It reached 970 MB of rows, and only 455 calls got `retry`, so the workers never stayed full. After the disks were freed, two workers took over the third's rows in 2 s. Every row was right. |

The simulator's one failing seed was [B310](bugs/B310.md).

## What we noticed

- A wait for the disk counts as a function's time, so a slow disk makes workers log `a slow function ran` for quick functions.
- A worker that cannot create its file when it starts does without a disk until it is restarted. It logs that.

## The changed tests

- The test of a worker whose partitions do not fit has the same limit and assertions. Its folder on `tmpfs` takes the disk away, which is now its premise. The test beside it needs a temporary folder that is *not* on `tmpfs`.
- The test of faulty disks went from 16 seeds to 96, and the test of changing owners gained 60. Both keep every earlier seed, and check every promise on each. Their counts only show that a fault occurred, and have their first limits.
  The count of reads now asks a sixth as much of each seed.

## Not checked

A real disk whose *reads* hang, a worker that stays full, `feed`, and old IDs in bulk. Failover and restart at 100M rows, and the comparison with PostgreSQL, are still unmeasured.
