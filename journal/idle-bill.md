# An idle cluster's bill

## The problem

32 idle workers made 71 requests a second to the store, which cost [$99 a month](edges.md#an-idle-clusters-bill) at S3's prices. Two thirds were probes, and most others were for checkpoints. The aim is $20 for 96 workers.

## Options

| option | |
|---|---|
| Delete the probes, with the other experiments that tell a bad worker from a bad store | Not built. Admissions, failovers and the choice of owners all read the probes, and [a handover leaves a keeper its partitions](quick-handovers.md#what-stands-in-the-way). It would still leave the checkpoints' $90. |
| Probe seldom at all times | Not built. A busy worker that has lost the store would be found a minute later. |
| A checkpoint without changes stores nothing | Not built. It changes the stored format. |
| **The cluster rests after 30 s without input, writes or views** | Chosen. A busy cluster is unchanged. |

At rest, each worker probes every 45 to 60 s. After two minutes, a checkpoint also waits for the usual limit of 500 epochs, which is 200 s.
A worker that misses a probe has the coordinators wake all others, so that it can be compared with them. A late epoch or checkpoint wakes them too. One that still rests is no witness that the store is well.

## What it gains

Eight workers on one machine, with an S3 in memory that counts requests. One run each, from 100 s after the last call: 120 s before the change, and 402 s after it. That build began to rest after one minute.

| requests a second | before | after |
|---|--:|--:|
| probes | 15.9 | 0.16 |
| writes of checkpoints and mirrors | 0.66 | 0.08 |
| reads of those | 0.63 | 0.12 |
| listings | 0.23 | 0.21 |
| **a month** | **$29** | **$4** |

Someone else then read the change, and counted 402 s of 32 workers, from 135 s after the last call, on a machine with a load of 50 to 120. They made 1.6 requests a second, for **$8 a month, where they had cost $99.**
**96 workers made 4.5 requests a second, for $18 a month,** in one run of 201 s that held one checkpoint. Of that, $12 is for writing checkpoints and their mirrors, and $3 for listings. The state was one wallet.

Five resting workers on real processes also lost the store. When all did, for 100 s, nobody was evicted. When one did, it was evicted after 43 s. In both cases the next call took 30 ms.

## What went wrong

- **The rest first began after one minute.** A change can wait 30 s for its checkpoint, and its trim 30 s for the next. A transcript of trims showed that the third checkpoint was gone.
- **Probes then waited for two minutes too,** although only checkpoints need that. So from 40 to 100 s after a call, 32 workers still made 70 requests a second. They now make 7 in that time.
- **A worker that had rested first counted as one that had just failed.** A lone loss of the store then looked shared, and was no longer evicted within 5 s of a call.

## What it costs, and what remains

- At rest, a worker's loss of the store is found up to a minute later. Reads do not end the rest, so its reads of cold values fail for that long.
- An audit finds a lost object after up to 200 s instead of 30.
- Every handover ends the rest, so a cluster on noisy machines may cost more. We have not measured that.
- The scrub of a large state adds up to 20 reads a second, or $21 a month. Spares never rest.

The simulator's `rest` tests cover the counts, an outage with and without answers from coordinators, one worker's loss, and the end of a rest.
