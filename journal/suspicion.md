# One suspicion and one backoff

[One detector](one-detector.md) has since replaced the alarms, and the comparison with other workers.

## The problem

One frozen worker took the sale's p99 over a minute from 50 ms to between 838 and 929. Of the pause of 1.1 s,
900 ms was the wait for silence. A minute's p99 tolerates a pause of about 250 ms. But single VMs stall for 100 ms
and more with nothing wrong, and every eviction pauses everyone.

[The old detector](failure-detection.md) had a separate rule for silence, six grace periods, and a backoff each for
evictions, returns and views. Its constants were spread over ten files.

## The rule

Each *check* says since when a member has failed it: dead, silent, on a broken link, slow, cut from the log or
the store, or stuck loading. Its *suspicion* is that time divided by a timeout, and at 1 it is evicted.

    timeout = max(the check's base, 3 × noise) × its factor ^ alarms, up to its maximum

*Noise* is the longest recent silence that ended by itself. An *alarm* is another worker's suspicion that reached ½ and
ended, [within limits](#which-alarms-count). All the numbers are in `crates/cluster/src/health/tuning.rs`.

- **A stalled step starts the pings.** After 10 ms in one step a worker pings every 20 ms, and after 30 ms it sends a
  heartbeat every 10. Pinging that often all the time would send more packets between machines than the steps do.
- **Silent means that nobody hears it.** Two probers must have asked in vain, and neither another prober nor the
  coordinator may have heard it. That has a base of 70 ms. Anything less is a broken link, which still takes 850 ms. So
  does any silence in a view of two, during the worker's recovery, or of most of the view.
- **Those at ½ go together.** A machine's workers cross the line a few milliseconds apart. Before, a slow machine
  went in two views, 3 s apart.
- **Lag is the mean of the last four pings,** not of the last 1.5 s. One stall then leaves it within 400 ms, so the
  timeout for a slow worker could fall from 3 s to 0.9. A worker that answers pings promptly but loses its CPU to other
  processes is found [by sprints](#a-starved-worker), with the same timeout.

## Measured

[On one machine](earlier-figures.md#a-worker-that-freezes-or-is-slow) the minute's p99 is now 53 to 69 ms, and the pause 217 to 302.
About 100 ms of that is detection, and 5 the view's append. The rollback takes 11 to 20 ms, the heirs' load 55 to 90 more, and the redo
and replay 1 to 46. That leaves over 100 ms unexplained in the run that froze the first worker. We suspect its successor's first append.

## Wrong evictions

Eight real workers under light load, on 32 cores that compilers kept at a load average of 37 to 166, made no new view in
20 minutes with an early build, nor in 12 with the final rule.

In simulated time, one of six workers stalled every second for 20 minutes, from a fresh start. One stall in ten was over
100 ms. These are mean evictions over 12 seeds, by the tail of the stalls:

| one stall in 100 is over | 200 ms, exponential | 215 ms, power law | 316 ms, power law |
|---|--:|--:|--:|
| base + 2 × noise | 1.0 | 1.8 | 2.5 |
| max(base, 3 × noise) | 0.9 | 1.7 | 2.0 |
| **the same, and each stall lengthens the memory** | **0.6** | **1.5** | **2.3** |
| of those, after the first minute | 0.2 | 1.0 | 1.6 |

The aim is at most one, so a heavy tail misses it. The last two variants differ by little more than chance. The price
of that noise is that a real freeze then took 0.24 to 0.9 s to find. No timeout gives both there.

Noise fades over five minutes, but sooner in a young coordinator. Otherwise the stalls of a cluster's start would set
the timeout for its first quarter of an hour. A new coordinator starts with 425 ms of noise, since it has seen nothing.
Its own late timers count too, which is how a starved machine shows.

That table hid a bug. A coordinator learned a stall's length from the worker's next heartbeat, which could come 100 ms
after it woke, or after a prober had cleared it. So it missed some stalls and overestimated others. We found that when we stopped
alarms from lengthening the timeout for silence, and wrong evictions doubled. A worker now sends a heartbeat as it wakes (5dc0927).
These are over 24 other seeds. The last column is the time to find a freeze 3 s after a wrong eviction.

| evictions in 20 minutes | 200 ms, exponential | 215 ms, power law | after a stall of 100, 130, 200, 300 ms |
|---|--:|--:|---|
| as above (4f644d1) | 0.75 | 1.7 | 890, 880, 910, 890 ms |
| no alarms for silence (b724374) | 1.6 | 2.3 | 580, 580, 910, 890 |
| **and a heartbeat on waking** | **0.17** | **0.67** | **320, 410, 610, 890** |
| that, with base + 2 × noise | 0.17 | 1.2 | 300, 350, 490, 680 |
| that, with 4 × noise | 0.04 | 0.29 | 420, 530, 810, 890 |
| that, but stalls do not lengthen the memory | 0.79 | 1.2 | as chosen |

We kept three times the noise, the least of these that meets the aim with both tails. The heaviest tail, which gave 4.1 with these
seeds, was not run again. With real processes, a freeze 4 s after a stall of 130 ms was found in 0.28 s, against 0.75 (one trial each).
Six real workers under light load made no new view in 20 minutes at a load average near 100 (c63549b).

## Which alarms count

[An independent check](promise-check.md#after-previews-deferred-calls-and-fast-eviction) cut a worker from the log after other faults, and commits
stopped for 12.8 s. Every eviction had raised an alarm, also one for a real freeze, and every alarm lengthened every timeout.

A low maximum for the log's timeout would be the simplest cure. But after three false alarms, a starvation test demands that 6 s without
the log evict nobody, and that is right: on a starved machine the next worker would follow. So we asked what is evidence of starvation.

- Silence is not. Noise already covers it, so silence and broken links neither raise alarms nor heed them.
- Suspicions that overlap are one alarm, as losses in one window are one event to TCP. Workers get over a Kafka failover one by one.
- Commits wait for the log's check, so it ignores one alarm, and any eviction that cuts have followed. Two other alarms take it
  from 1.5 s to its maximum of 6. The checks that stop no commit still count every alarm, which is what prevents a cascade.

On Kafka, five cuts from the log were evicted after 2.1 to 2.3 s, two of them in a series of other faults. The coordinators' tests play faults closer together than
`chaos` does. After two false alarms the pause is still up to 7 s, and a starved machine now gets 6 s where it had 12. We did not starve Kafka again.

## One broker out of reach

Probes asked only the control log's leader. A worker cut from another broker passed them, and stopped all commits (chaos seed 2193415589).
Our first fix (53021e4) was a check of its own: a reader that held up every cut for 5 s. It was slow, since it could not tell
the fault from a failover, and the worker came straight back, since a spare reads no shard.

We had rejected probing every shard as too many requests. That was wrong: Kafka's `ListOffsets` takes one request for each *broker*, so
a probe is three requests instead of two. In a failover every worker fails it, and nobody is evicted. So the extra check is gone (b724374).
Such a worker went after 2.1 to 2.4 s in four trials, and stayed out. Sixteen kills, freezes and cuts of a broker, nine without our watchdog,
evicted nobody. The price is that a worker goes even if it has no use for that broker yet. A reader whose probes pass but whose fetches
never do is no longer found.

## A starved worker

A worker that shared its CPU took 5 s to find: a window of 2 s to seem starved, one sprint a second, and a timeout of 3 s. Beside
processes that spin, it was not found at all within 10 s. We built two replacements.

**The run-queue wait alone** (3de3927). The kernel counts how long the engine's thread waits for a CPU, which work does not raise. A
worker is slow if it mostly waits while most others do not. Who closes each barrier would add nothing to that, since a hot key or a slow function also
closes it. This saved 55 lines, and failed four of the coordinators' tests. On a crowded machine it evicts the owner of the hot key. A spare has no
work, so it looks well and returns. With real processes on a crowded machine it found two starved workers of four, and let both back.

**The wait as a trigger for quicker sprints**, which we kept. One heartbeat's worth of waiting, or late timers, starts a sprint of 25 ms on that worker alone. A slow
one is repeated every 250 ms, and makes the others sprint for comparison. It is then the same check as lag, with the same 0.9 s. The engine's loop
no longer reads a CPU clock.

Seconds until eviction, with six workers at 5,000 calls a second, on 32 cores at a load average of 65 to 160:

| the worker | before | sprints every 250 ms (bc06a60) | as kept |
|---|---|---|---|
| is stopped for 9 ms in 10 | 4.9, 5.0, 5.2, 5.5 | 1.9, 2.0, 7.1 | 1.6, 1.6, 1.7 |
| is stopped for 90 ms in 100 | 1.1 | 1.2 | 1.1, 1.2, 1.2 |
| shares a core with nine spinning processes | over 10, twice | 1.2 | 1.5, 1.8, 1.9 |
| has a cgroup quota of a tenth | 1.8, 4.5 | 1.3 | 0.3, 1.2, 1.8 |

**On that machine we miss 1.5 s.** Every worker there seemed starved all the time, so sprinting every 250 ms cost each 8% of a core. A worker now rests for 750 ms after
a quick sprint, unless it has only just begun to seem starved. That delays detection on a crowded machine, but should not on a quiet one, where we have only
simulated it. The first row's middle cell, and two of its first, had a sloppy throttle, which left up to half of a CPU. In earlier builds a stopped worker
came back too early in four trials of 19. One cause was that spares had stopped sprinting (fixed in 14489f2), and we suspect that signals arrive late on so busy a machine.

We also put all six workers, or four of them, on two cores beside twelve spinning processes, with and without a hot key. Nine runs of 35 s evicted one worker
as slow and one as silent, and none evicted a second. The build before evicted nobody in three.

## What failed

- Doubling for every check failed an existing starvation test. From a base of 0.9 s, a third healthy worker went as slow.
  The two short timeouts now triple.
- A hub passes the control log on, and its crew read the log only every 100 ms. So a hub's eviction reached them up to
  100 ms late. A worker whose hub stops answering pings now reads quickly again. Doing that on every
  stalled step would open a Kafka consumer on most of the cluster.
- **The detector was meant to get shorter, and did not.** It is about 1,470 lines, against 1,330 for the same files' predecessors at cb628a7
  and 1,585 in between. It has about 35 numbers, nearly all in one file. The timeouts have one rule, but timing silence to 10 ms and learning the noise are new.
  We guessed that dropping the sprints would save 190 lines, and it saved 55.

## Spares under overload

A planned view waited for a checkpoint at most 70 ms old, plus a tenth of the time that it had waited. Under overload
checkpoints are seconds apart, so ready spares waited for a minute. A view that adds workers now takes any checkpoint
after 1.5 s, and a coordinator appends it after 3 s. The price is a longer redo in that pause. Other planned views wait as before.

## Not done

- An evicted worker still drops its partitions, so a wrong eviction costs as much as a real one.
- The pause after the eviction is mostly the heirs' load. [Shared reads](shared-reads.md) shortened it, and lean standbys would remove it.
- The changes to alarms, probes and sprints were made on one machine.
