# One quick reader of the control log on each machine

## The problem

On 96 workers the wait for a cut was 27 ms on average, where an input append took 12. All 96 workers read
the control log, so we suspected the broker that serves them.

All figures are from 96 workers on 12 eight-core VMs, with 3 Kafka, 9 Ceph and 3 gateway VMs on shared
hosts. Traffic went through user-space tunnels, with a round trip of 1.4 ms when idle and 4 ms during a step.

The first profile did not agree. With Kafka on a disk that syncs in 0.7 ms, and quiet hosts, a cut took 8 ms
and so did an append. The cut took up to twice as long as an append only while the hosts were busy. And a
step took 3 to 4 ms although it computes almost nothing. Packets are dear there, and each cut cost 96 fetches
and their answers, just as the next epoch's frames left.

## What we tried

The commit "Try eight ways to shorten a call outside the steps" has all the variants. Each was on in a random
half of the seconds of one run, so all met the same noise, and least squares gave its effect. These are the
changes in committed calls' p50 / p99 in ms, from runs of 50 s with six steps an epoch at peak and four at light load.

| variant | 250,000 a second (error 2.0 / 4.7) | 200 a second (1.0 / 4.2) |
|---|--:|--:|
| **crews stop reading, and their hubs pass records on** | −2.8 / −2.9 | **−7.6 / −7.6** |
| worker 0 passes its append's acknowledgement on to the hubs | −3.7 / +1.1 | +0.4 / −1.9 |
| a second producer, so that two cuts can be in flight | +1.7 / +1.9 | +1.0 / +9.5 |
| crews' replies leave through their hub, in one write | +1.9 / +5.5 | +0.5 / −3.3 |
| a gateway's appends 2 ms apart, not up to 6 | +1.2 / +0.1 | +0.3 / −0.3 |
| **[previews](previews.md)** | **−7.9 / −15.9** | **−7.6 / −4.5** |

In an earlier run at peak, on busier hosts (error 4.6 / 6.5), the first variant gave −15 / −26. Two more variants
were in it. Hubs that stay awake between steps gave −1 / +2. Crews that stay awake gave **+42 / +59**, as the hosts
then withheld more. Both light runs ended early: the trial's paused readers were overtaken by a trim, and the
trial could not replay previews. Their figures are from the seconds before that.

## The choice

Only the first and the last were kept. The acknowledgement may be worth 2 ms at peak, which is within the error.

A crew's reader is not paused but slow: the broker holds each of its fetches for 100 ms. That needs no timer in the
worker, no trim can overtake it, and it makes up for every lost note. Whole runs of 8 s in turns, two of each:

| | p50 / p99 at peak | cut | p50 / p99 at 200 a second | cut |
|---|--:|--:|--:|--:|
| every worker reads | 49 / 74, 69 / 123 | 9.3, 21.6 | 50 / 86, 50 / 105 | 23.2, 12.5 |
| hubs pass records on | 48 / 90, 46 / 74 | 8.4, 7.4 | 33 / 52, 29 / 44 | 7.4, 6.5 |

The simulator later showed that one lost or overtaken note could leave a worker up to 100 ms behind for as long as records
kept coming, since it could use none of the notes behind the gap. A note that shows a gap now makes it read quickly.

The price is paid when a hub fails and its machine does not. Its crew then learns of the next view up to 100 ms
later. A killed hub cost one quarter-second with a p99 of 291 ms. One machine has no hubs, and nothing changes there.

## Why the fence holds

[The fence](fencing.md) says that a worker answers only after it has seen its epoch's cut count. Whether a cut counts
depends only on the records before it, and the record at an offset never changes once anyone has read it. So it does
not matter who brings a record. A hub passes on only what it has read. A worker takes a record only if it has the next
offset, so no hub can make it skip a view, and it applies the rules itself. A note names its receiver's incarnation, so
a worker of another cluster at that address ignores it.

## What it broke

An attempt to [screen input](bad-input.md) closed two epochs after its reader had seen the cut, on the assumption that
everyone had replied by then. A worker that missed a note replied later, died of the reply, and left no strike. The
simulator found it in one seed of 1,500. Workers now say in each epoch how many they have not confirmed, and an
attempt waits for them all.

## Wrong guess

After the first, quiet profile we thought that the readers cost under a millisecond. They cost most when the hosts are busy.
We did not separate their cost to the broker from their cost to the steps.
