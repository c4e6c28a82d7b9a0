# What makes an epoch 14 ms, and cores of an engine's own

## The problem

On quiet virtual machines, with 32 owners on four machines of 8 cores, [an epoch took 14 ms and a call 10 ms to reach it](where-the-time-goes.md). We set out to halve both.
**That is missed.** The two changes that we kept add up to 12 to 22% of an epoch on four machines, and about as much of the wait for its cut. On three machines that were short of CPU time, they and a third gained about 40% of both.

## The count

| part | hand-offs in a row | crossings |
|---|---|--:|
| way in | the connection's thread, the dispatcher, two tunnels, the reader's engine | 1 |
| hand-out | the hub, then each spoke | 0 |
| each of three steps | the hub, two tunnels, the other hub, each spoke | 1 |

A hand-off within a machine is a write to an `eventfd` and a return from `epoll_wait`, since [frames are in shared memory](shared-memory.md). It took 70 to 110 µs in a small program on the same kernel.
These are means from the trace of one run of commit ce73e74d, for each machine:

| ms | hand-out | step 1 | step 2 | step 3 | all |
|---|--:|--:|--:|--:|--:|
| from the hub's last fan-out until its last spoke has sent | 2.1 | 3.4 | 1.3 | 0.7 | 7.6 |
| until the hub has passed that on | 0.3 | 0.2 | 0.1 | 0.2 | 0.9 |
| a frame on the wire | | 1.4 | 0.9 | 1.0 | 3.3 |
| the rest, mostly waiting for other machines | | | | | 2.2 |

The first column includes applying the epoch before. **A spoke computes for 2.2 ms in an epoch, but its machine needs 7.6,** because each phase waits for the last of eight.
The last one had usually waited in the run queue for as long as another engine computes. All eight wake together, and there are eight cores, so any other thread that runs just then puts two engines on one.

**`input_append` was not 4.7 ms.** When a record came from the log before an epoch had taken its preview, the reader dropped the preview with its time of arrival. That time showed as `input_append`, although the call was waiting for the epoch.
The reader now keeps the preview. The way in is about 2 ms and half an epoch, so only a shorter epoch can shorten it.

## Each change by itself

One build switched each change on and off every 16 epochs, by a hash of the epoch's number. Least squares on the differences between neighbouring blocks separate the effects. `git log -- flips` finds the switches, with every option below, and the analysis.
The table has the change in a block's median epoch / in its wait for the cut, in percent. Each column is 60 s of the sale at 250,000 calls a second, without link-time optimization. The standard errors are about 2.5 / 1.6, a little more for sums, and 7 / 6 in the last column, whose epochs took 30 ms.

| | four machines | again | ten or eleven | three, one of them noisy |
|---|--:|--:|--:|--:|
| **appends 2.5 ms apart, instead of 0.5 to 0.8** | **−7 / −10** | **−11 / −11** | | |
| **an engine sleeps on its own core, and has a slice of 1 ms** | **−5 / −4** | **−11 / −7** | **−3 / −1** | **−17 / −13** |
| those two, and the hub's spinning | | | −8 / −14 | −37 / −41 |
| the slice alone | +5 / −4 | −2 / −6 | | |
| its own core alone | −2 / 0 | −7 / −6 | | |
| its own core alone, also while awake | 0 / −1 | −12 / −10 | | |
| appends twice as far apart again | | | −2 / −8 | −14 / −9 |
| a hub spins for 0.6 ms for its spokes, and yields | −4 / −2 | +3 / 0 | | |
| readers hand out straight to each worker, in one hop | −3 / +5 | −1 / +5 | −6 / +5 | +9 / +15 |
| hubs compress their frames | +7 / +4 | +2 / +1 | | |
| feeds leave in every fourth epoch | +5 / 0 | −4 / −3 | | |
| feeds leave after the first step's frame | −3 / −3 | 0 / −2 | +4 / 0 | +3 / −3 |
| a cut wakes no spoke, which reads it when it is idle | −2 / +4 | 0 / +3 | −4 / −4 | +11 / +11 |

We kept the first two rows. The last two columns come from a second build, in which the later rows were switched only while the first two were on, and appends were 0.6 ms apart for each record.
In the first build, the last row also kept replies and reports from waking the hub.

### Fewer appends

A divided append has a record for each machine. Each record wakes its reader twice, takes a core from an engine twice, and costs the log's leader several messages. The pause after an append is now 0.6 ms for each of its records, up to five.
It still ends when no append is in flight. So a lone call leaves at once, and an append that is not divided is spaced about as before.

A call waits about 0.9 ms longer in its gateway, and gains about 3.5: one and a half times the epoch's gain, and the cut's. Twice the pause again gained about what it cost on ten machines, and far more on the three. So the pause should probably follow the length of an epoch.
On one quiet machine with 12 workers, the wait for the cut fell by 18 to 22% and the epoch by 3 to 4%, which is about what the pause costs there.
[An earlier try](messages.md#the-results) had measured −1 and −8% of the p50, within its error, and was dropped.

Such a machine, with three replicas, then ran commits ae3ac861 and cd0cab2c in three turns of a few seconds. The first already paces the log's sends to readers, which saves some of the same messages. We did not compare them on virtual machines.

| p50 / p99, ms | before | after |
|---|--:|--:|
| 250,000 calls a second | 14.1 / 85, 13.1 / 32, 13.3 / 30 | 14.1 / 24, 14.0 / 23, 14.4 / 28 |
| 20,000 | 7.9 / 13, 8.1 / 14, 7.9 / 12 | 8.8 / 14, 8.7 / 15, 8.6 / 14 |

**So on one machine the typical call is 0.7 ms slower,** and the p99 is better only under the full load. Its target of 15 ms is missed. All processes together used 4% less CPU time.

### Own cores

The engine keeps to its share of the CPUs only while it sleeps in a step. Staying there all the time did no better over both runs, and would confine the threads and helpers that it starts.

**It has a cost.** An engine can no longer avoid a long-running thread on its core, such as a checkpoint's. On one quiet machine of 32 cores, we gave three groups of eight workers eight cores each, with a folder as the store.
The median epoch was 0 to 2% shorter there, but the epoch that a call meets was 4 to 8% longer. On the virtual machines that figure was 0 to 10% shorter.
With 12 workers on all 32 cores it gained 2 to 5%. We left it off for a cluster on one machine, since [a busy one had lost by pinning](engine-speed.md).

## What failed

- **We expected bytes to matter.** Compression makes step 1's frames 2.3 times smaller and step 3's four times, but their time on the wire did not fall, and a hub computed for 1 ms more.
- **The hand-out in one hop** removes a barrier and a wake-up. But the machine is short of cores just then, and its part of the cut leaves later, probably because it used to leave while all waited. The two effects cancel.
- **Own cores won back only 1 ms of the 5.4** by which a machine is slower than its mean spoke. The tunnel and the other threads still need a core, and then delay one engine each.
- **Not built: whoever finishes last sends.** It could save at most the second row above, and a hub that spins saved a third of that.
- **Not built: ending after step 2.** Step 3 carries the answers, the sums of escrow and the digest, and all depend on the failures that step 2 announces.

## What stands in the way

1. **Eight engines, their tunnel and their other threads share eight cores.** Seven workers on such a machine might be quicker. We did not try that.
2. **A call costs the engines about 19 µs in an epoch of this size,** against 5 to 6 in `engine-bench`. The profile is flat, and own cores did not change it, so we suspect caches that the host gives to others while a virtual core sleeps.
3. **Three crossings are 3.3 ms,** and the slowest of twelve frames takes about twice the mean.
4. **Checkpoints** lengthen the epochs around them by 20 to 55%.

We did not measure the workers' CPU time for a call again. It is still far from 17 µs. The six limits on writes are as they were.
