# The replicated log on separate machines

## The questions

One machine cannot answer these, because its processes share a page cache, a disk and a scheduler.

1. **Does every acknowledged call survive a real loss of power**, of one replica of [the new log](replicated-log.md), of its leader, of two, and of all machines?
   How long do commits pause then, when the leader is cut off, and when a machine is replaced by an empty one? Seven small VMs can tell.
2. **What is the sale's p99 on 96 workers now, and where does the remaining time go?** Since cd38d0cb the log has changed, each epoch's outputs take one more append,
   checkpoints are rarer, and a slow machine is relieved. That needs the 25 VMs on which cd38d0cb had a p99 of 244 to 2,099 ms, with both builds in turns.

[The benchmarks](../docs/benchmarks/many-machines.md) have the method and the figures. Both clusters together took 58 core-hours.

## Power loss

Nothing was lost. Those runs came before the fixes of the log's independent check, so we cut the power of all three replicas twice more on the later build, at 20,000 calls a second, with their notes deleted and once with a disk emptied.
That run passed its check too, with pauses of 4.2 and 6.0 s for 2 s without power. The empty machine of the first runs came up only after the load had ended, so a replacement under load was tried only with an emptied folder.

## The sale did not get quicker

We expected `cut_append` to fall to about 25 ms for two appends. It was 38 to 70, and cd38d0cb had 16 to 66 on Kafka for one. Two guesses were wrong.

- **The disks were quick this time.** A small sync took 0.4 ms on the file system that both logs used, where the earlier measurement had 1.4 to 5.5. So Kafka's five syncs cost little. We did not compare the logs on slower disks.
- **Kafka warms up.** It kept running between turns, and its CPU time for the same load fell from 4.0 cores to 2.5. Its third run was the best of all on 96 workers.

## Where the time goes

The gateway's stages do not tell work from waiting. So an experimental branch, which has since been lost, writes a line for each frame, append and sync, and its `xtask/critical_path.py` follows the last frame of each hop backwards through 15 s of epochs.
Tracing was on in the second and third runs on the replicated log, in the run on Kafka, and in the minute with a power cut. We did not measure its cost; that minute's p50 was 101 ms, and the next one's, without tracing, 97.

| mean ms | 250,000 a second, two runs | 200 a second |
|---|--:|--:|
| from the gateway to a worker | 15, 17 | 5 |
| waiting for the next epoch | 13, 15 | 5 |
| **one epoch, along its critical path** | **39, 45** | **12** |
| - frames between machines, until the hub reads them | 19, 22 | 6.7 |
| - frames within a machine, which is mostly waking a process | 8.3, 8.6 | 2.4 |
| - a receiver that is busy with something else | 4.1, 4.5 | 1.0 |
| - work: engines, hubs and their system calls | 7.6, 9.0 | 2.1 |
| **from the last worker's end until the cut is sent: the wait for outputs** | **43, 36** | 3.4 |
| - one output's append, of 7 kB; the cut waits for the slowest of 96 | 31, 25 | none |
| **the cut's own append** | **28, 22** | 14 |
| - one write and sync of a replica's journal | 1.5 to 2.5 | 1.1 to 1.4 |
| reading the cut, and the reply | 3.4, 3.4 | 0.7 |

The four steps took 12, 11, 8 and 8 ms in the first of those runs.

**Work is a twentieth of a call's 145 ms, and syncs are less. The rest is a chain of about 16 network crossings, most of which wait for the slowest of many.**
A bare TCP handshake between two VMs took 3 to 5 ms at p50 and 18 to 27 at p99, with no calls running. Under load, the kernel measured round trips of 4 to 8 ms between hubs. So these VMs say little about a network with a round trip of 0.2 ms.

**An append waits on the way from the leader to its followers.** In the first traced run, an entry reached a follower's journal 27 to 29 ms later, on average, than the quickest entry did. At 200 calls a second that was 5 to 7 ms.
The journal takes 35 MB/s, half of it outputs, and nothing is compressed. The leader sends that to two followers and to the shards' readers, who skip the outputs: 115 to 133 MB/s from one VM.
Kafka compresses, and its three brokers together sent 21 to 26 MB/s for cd38d0cb and 77 for the new build. During one setup, a connection to a follower had a round trip of 28 ms and 558 kB unsent.

**The machine that is last is one whose host takes its cores.** Two VMs that lost two cores each were last in 51 to 60% of every step, by 3 to 5 ms. Neither was relieved, and the next two had lost 1.4 and 1.7.

**More workers only cost time here.** Twelve workers took 5.3 cores and 18 ms for the steps, where 96 took 15 cores and 34 to 46 ms. Without standbys, 96 took 11.7 cores, and sent 133 MB/s instead of about 200. Each is one run, on quieter hosts.

We suspected the pacing of BBR, which these kernels use. With Reno on all our sockets, one run had a p50 of 130 ms, a p99 of 259 and a `cut_append` of 44. That is within the noise, so we changed nothing.

## The collapse

The first run had a p50 of 15 s. Every answer was right, and it recovered once the load ended. It was not traced, so the order of causes is a guess.

- One VM of workers lost 3.8 cores, and a machine that had been relieved came back just as the load began. Five views followed in 51 s, whose moves load partitions and make standbys.
- The VM that mostly led the log sent 244 MB/s, twice the usual, with 2,200 retransmissions a second instead of 16. `cut_append` was 444 ms.
- The log reached its 15th term in 80 s, with no fault. Its election timeout is 55 to 90 ms, and heartbeats share that network. The setups of two later runs had such elections too.

## Also seen, and not traced

- After workers return, epochs take a fifth step, which costs 6 to 11 ms. In both minutes in which that happened, some calls took over 2.7 s, and in one the slowest 1% spent 1.8 s as `deferred`.
- Relief often takes a single hub from a slow VM. Another worker on that VM becomes the hub and is last instead, and the first may be back after 3 to 9 s.
- One start of an empty cluster took 45 s instead of 5, and evicted two workers as `BlockingOnStoreReads`.

## What to try next

The gains are estimates from the table above.

1. **Send fewer bytes through the leader.** Compress input and outputs at their writers, and send no outputs to readers of input. Appends might then take the 14 ms of a light load, which would save about 30 ms and leave room against a collapse.
2. **Take the outputs' append out of the chain**, which is 36 to 43 ms now. The cut could be appended beside the outputs, and count once they are all in the log. One record for each machine would also mean the slowest of 12, not of 96.
3. **One process for each machine, and no more machines than the load needs.** That removes two of each step's three hops, and took about 20 ms off the epoch.
4. Let the election timeout follow the measured delay, as the workers' detector does.

Quicker engines or syncs can gain at most 10 ms here.
