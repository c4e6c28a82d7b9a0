# One suspicion and one backoff

## The problem

One frozen worker took the sale's p99 over a minute from 50 ms to between 838 and 929. Of the pause of 1.1 s,
900 ms was the wait for silence. A minute's p99 tolerates a pause of about 250 ms. But single VMs stall for 100 ms
and more with nothing wrong, and every eviction pauses everyone.

[The old detector](failure-detection.md) had a separate rule for silence, six grace periods, and a backoff each for
evictions, returns and views. Its constants were spread over ten files.

## The rule

Each *check* says since when a member has failed it: dead, silent, on a broken link, slow, starved, cut from the log or
the store, or stuck loading. Its *suspicion* is that time divided by a timeout, and at 1 it is evicted.

    timeout = max(the check's base, 3 × noise) × its factor ^ alarms, up to its maximum

*Noise* is the longest recent silence that ended by itself. An *alarm* is another worker's suspicion that reached ½ and
ended. All the numbers are in `crates/cluster/src/tuning.rs`.

- **A stalled step starts the pings.** After 10 ms in one step a worker pings every 20 ms, and after 30 ms it sends a
  heartbeat every 10. Pinging that often all the time would send more packets between machines than the steps do.
- **Silent means that nobody hears it.** Two probers must have asked in vain, and neither another prober nor the
  coordinator may have heard it. That has a base of 70 ms. Anything less is a broken link, which still takes 850 ms. So
  does any silence in a view of two, during the worker's recovery, or of most of the view.
- **Those at ½ go together.** A machine's workers cross the line a few milliseconds apart. Before, a slow machine
  went in two views, 3 s apart.
- **Lag is the mean of the last four pings,** not of the last 1.5 s. One stall then leaves it within 400 ms, so the
  timeout for a slow worker could fall from 3 s to 0.9. A worker that answers pings promptly but loses its CPU to other
  processes is still found by sprints, after 3 s.

## Measured

[On one machine](../docs/benchmarks-failures.md#a-worker-that-freezes-or-is-slow) the minute's p99 is now 53 to 69 ms, and the pause 217 to 302.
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

## What failed

- Doubling for every check failed an existing starvation test. From a base of 0.9 s, a third healthy worker went as slow.
  The two short timeouts now triple.
- A hub passes the control log on, and its crew read the log only every 100 ms. So a hub's eviction reached them up to
  100 ms late. A worker whose hub stops answering pings now reads quickly again. Doing that on every
  stalled step would open a Kafka consumer on most of the cluster.
- Random chaos on Kafka (seed 2193415589) cut one worker from one broker, and nothing committed for the 30 s that it lasted. The
  worker had run a [preview](previews.md), and could not read its record. Its probes passed, since they ask only the control log's leader.
  A worker now says when a cut or a replay waits for its reader, and goes after 5 s without a cut. Probing every shard would
  multiply the probes, and probing only its own would evict readers in any slow failover. It may return and fail again, ever more rarely.
- The detector was meant to get shorter, and grew from about 1,370 lines to 1,585. The rule replaced three files, but
  timing silence to 10 ms and learning the noise are new. Dropping the sprints would save about 190 lines, and lose the
  worker that shares its CPU with a hog. We kept them.

## Spares under overload

A planned view waited for a checkpoint at most 70 ms old, plus a tenth of the time that it had waited. Under overload
checkpoints are seconds apart, so ready spares waited for a minute. A view that adds workers now takes any checkpoint
after 1.5 s, and a coordinator appends it after 3 s. The price is a longer redo in that pause. Other planned views wait as before.

## Not done

- An evicted worker still drops its partitions, so a wrong eviction costs as much as a real one.
- The pause after the eviction is mostly the heirs' load, and is unchanged. Lean standbys would remove it.
- None of this has been measured on separate machines.
