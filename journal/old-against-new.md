# Old against new on one machine, and what limits it

[The benchmarks](../docs/benchmarks/one-machine.md) have the final figures. The runs here had 12 workers on a 32-core VM and, unless it says otherwise, three replicas of the log and Ceph.

## A regression that was none

The sale's p99 had once been 20 to 30 ms, and later 35 to 61. The peak had fallen from over 600,000 to 550,000. Those commits had never run in turns, so now they did, on a quiet host. Every check passed.

| | 3824b8e6 | ddd5a903 |
|---|---|---|
| p99 at 250,000 a second, over 8 s | 40, 27, 25 | 26, 27, 23 |
| then over 12 s | 35, 28, 27 | 28, 28, 25 |
| the workers' cores | 8.9, 8.4, 8.3 | 8.3, 8.3, 8.2 |
| thousands a second, of 1,000,000 with retries | 532, 540, 546 | 507, 619, 545 |

The difference had been the hosts'. Our measure of the peak was poor too: retries cost the gateways and the generator over three more cores. With `--defer-refused` the peak was 661,000 to 689,000.

## The p99 of 20 ms

**The limit.** The mean call takes 10 to 11 ms: 1 to reach a worker, 1.2 waiting for an epoch, 3.3 in its steps, 3.4 for the cut, and the rest in the client and the gateway. The slowest 1% spend 7 to 14 ms on the cut.

We sampled the disk and the threads during sales of 24 s, and sorted their intervals of 50 ms by what happened in them.

| in the interval | its median p99 in six runs, ms |
|---|---|
| nothing | 13 to 14 |
| the disk discards the log's old segments | 13 to 15 |
| workers encode or merge snapshots | 15 to 16 |
| the disk writes over 2 MB more than usual | 16 to 18 |
| both of the last two | 19 to 25 |

**The bottleneck is Ceph's writes on the log's disk.** We had suspected the discards. In one run, the first on its VM, the thread that touches new memory also took up to seven cores for moments, and the p99 of those reached 80 ms. We take that for the host supplying pages.

| tried | p99, ms |
|---|---|
| as it is, over 24 s | 30, 22 |
| the log deletes almost nothing | 21, 20 |
| it deletes in steps of 256 kB, a quarter as fast | 20, 22 |
| over 8 s, with a checkpoint only every minute | 19 |
| over 8 s, with `--spin 2ms` | 27, and a p50 of 8.7 for three more cores |

Slower deletion may gain a millisecond, which these runs cannot prove, and it would delay purges. Nothing changed. [Pacing the store](store-and-latency.md) has been tried before. A disk for the log alone should meet the target, and we had none to try.

## The workers' CPU time, and an idle cluster

At 250,000 calls a second the engines' threads take 6.2 cores, and the main threads 1.4. At 200 they took 1.4 and 0.26.

| % of the engines' threads, by `perf` | 200 a second | 250,000 |
|---|--:|--:|
| the engine's steps | 5 | 40 |
| encoding, decoding, filing and merging frames | 30 | 14 |
| sleeping, and waking peers | 24 | 8 |
| applying standbys | 3 | 8 |
| compressing the output | | 5 |
| walking all partitions at an epoch's ends | 6 | 3 |
| reading cuts | 5 | 3 |

**The limit.** The engine's steps are 10 µs a call, and [would be 5](small-epochs.md#the-roofline) if they never waited for memory. So 8 µs needs both that, and nearly free epochs.
At 200 calls a second each call has its own epoch. Half a core allows each worker 210 µs for it, and sleeping and waking alone take 140.

| | the workers' cores at 200 | p50 there, ms | cores at 250,000 | p99 there, ms |
|---|---|---|---|---|
| before | 1.86, 2.20†, 1.85 | 5.0, 5.8†, 4.9 | 7.9, 7.2†, 8.3 | 25, 247†, 21 |
| **kept: a hop's frames share one summary** | 1.69, 1.75, 1.98 | 4.6, 4.7, 5.5 | 8.0, 8.0, 8.0 | 28, 25, 26 |
| that, and a hub even on one machine | 1.42, 1.31 | 4.3, 3.9 | 7.2, 7.0 | 23, 25 |

The host was busy in the run marked †. The first two rows overlap. But the log's CPU time, which did not change, shows each run's speed: the idle workers took 3.1 times as much before, and 2.9 times after, in every run. So the gain is about 7% when idle, and none that we can measure under load.

**The hub is the better design here**, although it adds a hop. A step has 22 frames instead of 132. We had assumed that a hub pays only across a network.
It is not in the tree, because it changes who waits for whom in every test of failures on one machine. Neither those nor the peak have run with it. The switch is in commit 19114656.
To reach half a core, workers that have no part in an epoch would have to sleep through it.

## A million a second

**The limit.** At 690,000 a second the workers take 13.4 cores, the gateways 2.4, the generator 1.6, the log 1.3 and Ceph 1.4. That is 29 µs a purchase, so 32 cores could do 1,100,000 if none ever waited.
But twelve cores are idle. There are only twelve engines, and each step waits for the slowest. We did not try more workers on this code. [Escrow](escrow.md), [the gateway's cost](gateway-cost.md) and [the engine's](small-epochs.md) have the designs that were tried.

## A starved host

In the second of the final runs, the host took 18 of the 32 cores on average from cd38d0cb. The new code ran next, and committed 82,000 to 103,000 a second where 152,000 were due. Its answers were right, and its p99 was 47 s.
So the final table has only two useful runs of each.

## The first version

At 200 calls a second, 5f1856b had a p50 of 36, 1,332† and 28 ms, and its workers took 4.9, 3.2† and 4.9 cores.
It did not get through the minute's sale at 250,000 in any of three runs, nor through three sales of 8 s (commit b78cdca4).

We suspected our script, and **the mistake was the rate**. That version's sale [tops out near 1,000 a second](baseline.md), and the earlier comparison gave it 700. It never ran at 250,000.
So it took turns with c0bb9baf at rates that it can bear, on a quiet host. [The benchmarks](earlier-figures-3.md#against-the-first-version) have the replicated runs.
These are the same loads without `--replicated`, so with one embedded log, and a folder as the store. Every run with a figure passed its check, and had no refusal.

| load, and calls a second | 5f1856b: p50, ms | p99 | c0bb9baf: p50 | p99 |
|---|---|---|---|---|
| `sale`, 700 | 9.1, 9.2, 11 | 21, 23, 21 | 5.3, 6.1, 6.6 | 8.3, 9.2, 11 |
| `all-buy`, 1,000 promoters, 90,000 | 12, 14, 15 | 31, 34, 106 | 7.0, 8.0, 8.8 | 11, 12, 16 |
| `sale`, 2,000 | 60, 111, 403 | 166, 209, 668 | 5.7, 6.4, 7.6 | 8.8, 9.7, 15 |
| `sale`, 100,000, for 4 s | did not end | | 7.9, 8.7, 10 | 12, 14, 19 |
| `sale`, 250,000 | not run | | 9.2, 11, 13 | 16, 18, 24 |

Far beyond its capacity the first version collapses. Of the 400,000 calls at 100,000 a second it had committed 3,225, 5,072 and 83 when we stopped it after 23 to 24 s.
Its gateways counted no commit in the last 10 s, there or in the replicated runs at 250,000. Those runs could not be checked.
Replicated and at 100,000, c0bb9baf had a p50 of 9.3, 11 and 13 ms, and a p99 of 18, 20 and 25.

**The replicated row at 700 flatters the new code.** There 5f1856b had a p99 of 398 to 584 ms, against [37 to 49](earlier-figures.md#in-alternation) with eight workers over 60 s.
That rate is near its limit, and these 10 s were a new Kafka's first. We did not separate the causes.

## The scripts

Commit fc12cc79 has the scripts of these runs, in `box/`, and 0713f61d has those of the first version against c0bb9baf. The switches for deletion are in e119013d.
