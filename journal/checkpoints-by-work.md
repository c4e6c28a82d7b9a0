# Checkpoints by work

## The problem

A cluster took a checkpoint every half second if anything had changed. Eight calls a second cost $205 a month in S3 requests, and under load the many small segments had to be merged again and again.
Now that [the log has every epoch's writes](recorded-outputs.md), a recovery repeats an epoch far quicker than it ran.

## When

| option | |
|---|---|
| A longer fixed gap | No one value suits both a quiet cluster's bill and a busy one's memory. |
| By the bytes of outputs | Not built. It misses large calls that abort, and the cuts that every worker holds. |
| Soon after the load stops | Not built. A call every few seconds would get a checkpoint each. |
| **At an eighth of the limits that stop input, or after 500 epochs** | Chosen. Those limits already measured running time and memory. That on time rose from 20 to 24 s, so that an outage of the store is borne as long as before. |

Without much work, the gap is half of the view's age, up to 30 s. Scrubs of a small state and minor compactions slow down in the same way. We first took a quarter, which cost $22 a month over a cluster's first two minutes, against an aim of $20.
With half it is **$16**. About $8 of that is the failure detector's probes, which grow with the number of workers. A minor compaction is no longer forced by time, unless its segments may hide garbage.

The price is that an audit that finds a lost object can be 30 s late in a quiet cluster.
At first the console's entities were as late. Now each search takes a lease, waits up to a second for its checkpoint, and releases the lease. Twelve searches, each just after a write, all showed it and took 0.10 to 0.47 s.
A lease that merely expired would be simpler, but would cost 60 checkpoints for each search, and the first page would still be old.

## What is stored

We meant to store the stream unsorted. But in a profile, sorting was 1% of all the time and making the snapshot about 9%. Loads, lookups of replies and exports all rely on the order, so the format stayed as it was.

The stand-in of [the change stream](change-stream.md#measured) gave these figures for each call, with 20,000 calls counted as a second. Times are µs of CPU, from single runs on a busy machine.

| | purchase, 0.5 s | 3 s | wide row, 0.5 s | 3 s |
|---|--:|--:|--:|--:|
| bytes of checkpoints | 66 | 58 | 177 | 142 |
| bytes that merges read | 183 | 125 | 564 | 323 |
| making snapshots | 1.2 | 1.3 | 1.45 | 1.2 |
| merging | 3.9 | 2.9 | 3.4 | 1.75 |
| loading the final state | 0.56 | 0.56 | 0.15 | 0.23 |

## On a cluster

One machine with 32 cores ran 12 workers without standbys, the embedded log and a folder on the same disk. `sale` was offered 350,000 calls a second for 40 s, in turns, and every run passed the checker.
"Before" is d20d8060, which also lacks the change stream. The host took cores away during the first turn.

| | before | after | after, without compaction |
|---|---|---|---|
| p50, ms | 34, 17, 17 | 21, 16, 17 | 15, 14, 16 |
| p99, ms | 208, 49, 86 | 113, 35, 52 | 30, 26, 69 |
| the workers' CPU time, s | 402, 463, 461 | 423, 453, 447 | 422, 419, 417 |

The p99 was lower in each turn, but the ranges overlap, and the CPU time shows no clear gain. **Compaction still misses its 10%.** It added 37% to the p99 in the quietest turn, and 74% to the median.
Two things remain to be tried: a thread of idle priority for merges, and counting the garbage of rows instead of merging at every growth by half.
