# The commit path on separate machines

## The questions

[The last measurement](separate-machines.md) had a p50 of 145 ms and a p99 of 289, worse than cd38d0cb. Since then outputs are [attached to the cut](one-append.md), [input is compressed](log-under-load.md),
and a machine's workers [share memory](shared-memory.md). One machine cannot show what those gain, because it has no network and no hubs.

1. What are p50 and p99 now, in turns with cd38d0cb on the same 25 VMs?
2. What does each switch gain by itself: spinning, a shard for each machine, outputs sent straight to the log's server, and TCP's settings?
3. Where does the time of the slowest 1% go?
4. What do a power cut, a frozen leader of the log and a lost zone cost? What about growing from 64 to 96 workers, and 1,000,000 calls a second?

[The figures](earlier-figures-at-scale.md#short-runs-in-turns) have the answers to the first and the last. Two sets of VMs took 113 core-hours.

## The switches

None won, so no default changed. These are all runs of 12 s on the first set, in their order, with 2bfd5135. *Taken* is the most cores that a host took from one VM of workers, where we noted it. Times are in ms.

| | p50 | p99 | all steps | `cut_append` | taken |
|---|--:|--:|--:|--:|--:|
| defaults | 86 | 175 | 28 | 34 | 2.0 |
| cd38d0cb | 98 | 173 | 23 | 49 | 1.3 |
| outputs sent to the log's server | 171 | 647 | 69 | 45 | 3.8 |
| Cubic, and no slow start after idle | 100 | 162 | 31 | 30 | 2.7 |
| hubs spin for 5 ms | 118 | 284 | 53 | 32 | 2.9 |
| a spinner of idle priority on every core | 148 | 239 | 50 | 53 | 1.2 |
| defaults | 58 | 104 | 19 | 19 | 1.2 |
| a machine's workers on four of its cores | 90 | 169 | 37 | 25 | 1.7 |
| all workers spin for 5 ms | 160 | 425 | 71 | 45 | 1.5 |
| one worker on each VM | 57 | 259 | 26 | 18 | 1.6 |
| 12 shards | 77 | 183 | 29 | 26 | 1.4 |
| cd38d0cb | 194 | 464 | 102 | 25 | |
| defaults | 123 | 317 | 54 | 38 | |
| a machine's workers on three cores | 216 | 635 | 97 | 59 | |
| outputs sent to the log's server | 128 | 258 | 51 | 32 | |
| Cubic, and no slow start after idle | 112 | 368 | 43 | 42 | |
| defaults | 74 | 132 | 25 | 26 | |
| hubs spin for 5 ms | 83 | 161 | 30 | 26 | |
| cd38d0cb, while the store was in trouble | 2,216 | 6,734 | 94 | 190 | |

**The defaults alone range over a factor of two, so these runs cannot show a gain of under about a third.** Changing the variant within a run, [as we once did](many-machines.md#measuring-through-noise), would have.
Spinning on all cores was clearly worse, although the hosts took little. We had expected it to help most.
Outputs that go straight to the server were 6 ms quicker in `cut_append` than the defaults' run with the same steps. That fits the trace below, but is one pair, and that design still handles no failure.

## Where the time goes

In the run with a p50 of 74 ms, the slowest 1% spent 13 ms reaching a worker, 35 waiting for an epoch, 45 in its steps, 35 in `cut_append` and 4 on the reply. The means were 11, 9, 25, 26 and 3.
So **a slow call is one that meets a long epoch**, and no one step is to blame. In the first run, one VM that lost two cores was last in half of all steps, and there the tail was mostly `cut_append`, with 84 ms. `cut_read` was 0.3 to 1.0 ms, so attachments did not slow it.

Commit 374c0ad8 traces a cut. These are means of 340 cuts of 344 kB, in one quiet run:

| | ms |
|---|--:|
| the reports reach worker 0, which is like a fifth step | 5 |
| to the log's leader and back | 5 |
| in the leader, until a follower has it | 8.1 |
| - of which a follower's write and sync | 2.9 to 4.4 |
| the leader's time for an append of 6 kB, to compare | 5.2 |

A connection carried about 2 Gbit/s here, so each passage of the outputs costs 1.4 ms. No part is large, and the best remaining change, the second design, might save 3 to 6 ms of 75.
We left it, because a lost zone cost seconds.

## A lost zone

We cut off four VMs of workers, one of the log and two of the store, with worker 0 and Ceph's first monitor. Commits paused for 8.6, 21 and 61 s. The last was meant to have the fixes below, but had an older program by mistake.
The logs showed three causes, and tests with real coordinators reproduce each.

- **Probers were lost with their worker.** They were a third and two thirds of the view away, which with three zones is often the same zone. With 72 workers, only the three hubs were evicted at first. Probers are now in other zones.
- **The first eviction erased the evidence for the rest.** A new view has new probers, which count only once they have had an answer. So the others went 0.7 to 0.9 s later, as broken links. A watch that is unanswered now outlives its view.
- **That first view moved good standbys,** to keep them even. When their owners went too, those partitions had to be loaded. A failover now keeps them.

With the fixes the zone went in one view, after about 0.6 s on hosts that had just stalled for 160 ms. **Commits still paused for 27 s.** That is one run, and we did not trace it. Three planned views had come in the 4 s before, so new standbys were probably still loading.
A relief or a return also came within 8 s before each earlier trial, so we never cut a zone off from a settled cluster. And the bundled Ceph answered late or not at all for as long as the zone was gone.

## What is left

- Planned moves dropped standbys before their successors were ready, and our client kept waiting for the lost zone's gateways of the store. [Both are fixed](standbys-first.md).
- A stalled store got healthy workers evicted. With a zone gone, two more views evicted workers as `BlockingOnStoreWrites`. Once, with no fault of ours, no new cluster could start for about four minutes, and one shrank from 96 workers to 21. Ceph seems to have stalled; we do not know why. The detector now [compares workers at the same object](same-object.md).
- A worker that could not append to the log rejoined and then stayed, in `trace --stalls 881026`. Cuts and checkpoints went on, but it read a shard while input was being screened, and its screened batch never arrived. So that shard's calls waited for ever. It now reports that wait, and is evicted.
- `a_worker_that_no_gateway_reaches_still_answers` once saw a healthy worker leave the view, on one overloaded machine. It passed four times on a quiet one. We do not know which rule removed that worker.
- At 1,000,000 calls a second, an epoch's steps took 165 ms and `cut_append` 121, while no machine used half of its cores. We did not trace that.
