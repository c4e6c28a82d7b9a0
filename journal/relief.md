# Relieving a slow machine

[Handovers have replaced this](no-relief.md).

## The problem

Every step waits for every worker. One VM of twelve that lost 3.3 of its 8 cores to other tenants held the sale's p99 at 480 to 1,000 ms for minutes. On one machine, stopping one worker of twelve for 12 ms in every 18
took the p50 from 15 to 167 ms. [The detector](suspicion.md#a-starved-worker) evicted only a worker that was over three times slower than the others.

## What shows a slow machine

| measure | verdict |
|---|---|
| Who closes each step | Not built. The owner of the promoter's wallet closes steps too, and its heir would be next. Between machines only hubs are seen, and a spare closes no step, so it could not show that it had recovered. |
| CPU probes all the time | A probe of 25 ms every 750 costs each worker 3% of a core. |
| Lost time alone: the engine's waits for a CPU, or late timers | A crowded machine starves the busiest thread first, which [we had already measured](failure-detection.md#slow-is-not-busy). |
| **Lost time that stands out starts CPU probes, which must confirm it** | Chosen. It costs nothing while no worker stands out, and work cannot cause it. |

It is one more symptom of [the detector](one-detector.md), so it needs witnesses like any other. A guest may count stolen time as a thread's own, so the probe now finds the gaps in its own loop, and no longer reads a CPU clock.
We have not tried that on a VM that loses time to other tenants. A CPU that always runs, but slowly, is not found.

## What happens then

The slow workers leave in a planned move, and become spares. A smaller share of the partitions would not do: a worker that is stopped holds up the step however little it has to do.
Leaving also ends its places as reader, hub and writer of cuts, with no code of its own.

A planned view waits for a recent checkpoint, and a slow worker makes every checkpoint old. So a relief is forced 400 ms after its preloads are ready.

Three rules stop it from flapping. A worker leaves at 1.5 times the usual probe, and returns at 1.25. Its wait doubles from 4 s to five minutes with each relapse, since a CPU quota shows only under load.
And at most a third of the workers are out, because on shared hosts the next slowest takes the place of the slowest. A worker that was evicted as slow before it could be relieved must pass the same stricter probe.

## Measured

On 32 cores at a load average of 100 to 155, we stopped one real worker of twelve for 12 ms in every 18, in three runs. Nobody was relieved, and rightly: in the run that recorded it, all workers lost 24 to 50% of their time, and their probes took three to five times too long.

Then we ran the sale on a quiet machine with 32 cores: twelve workers, the embedded log, 250,000 calls a second, one promoter. One worker was stopped in the same way for 14 s. Every run's check passed. The p50 and p99 are those of single seconds, in ms.

| the worker | found after | out after | worst p50 / p99 until then | p50 from then on | p99 from then on | back, once well |
|---|--:|--:|--:|--:|--:|--:|
| the sixth | 1.32 s | 1.88 s | 94 / 211 | 14 to 18 | 24 to 71 | 6.1 s |
| the first, which writes the cuts | 1.26 s | 1.86 s | 78 / 180 | 15 to 18 | 24 to 49 | 5.2 s |
| the tenth | 1.31 s | 1.89 s | 88 / 217 | 14 to 17 | 23 to 60 | 5.5 s |

Before the fault the p50 was 13 to 19 ms. Each run ended with all twelve workers stopped like that for 5 s. No view changed. A third of the CPU time could not carry the load, so 1.1 million calls were refused, all in that phase.

## Flapping on separate machines

On twelve VMs with 96 workers, several lost CPU time to their hosts under load, and probed well when idle. Along with a lost zone, that made 17 views in 64 s, and each cost 150 to 700 ms.
Waits of 4, 8 and 16 s were too short to matter, and each worker served its own. So two machines came back in four views, of 81, 86, 91 and 92 workers, and one then left again in two.

| option | |
|---|---|
| Always wait a minute. | Not built. A passing fault would cost a minute of capacity, and most are never seen again. |
| Let a machine return once most of its workers have passed. | Not built. A machine near the threshold would return more often. |
| **Wait 32 s after the first relapse, and double that.** | Chosen. In the coordinator's test, a machine that is slow only under load costs three views in its first 40 s. |
| **A machine that left whole returns once all of its workers have passed.** | Chosen. They wait at most 32 s for one that stays slow. |

A failover can take a relieved worker back before its time. Only the time that it has really served is then doubled, so a few failovers do not earn it minutes.

## Slowness that wanders

At a load average of 170, one thread shares its core with more others than the next does, for a few seconds. That is real slowness, and it gets the worker relieved. A zone test went through 30 views in 150 s, and was never whole in the last 90:
each return made room for the next relief, which came 0.5 to 2.3 s later. On the VMs too, two reliefs came within a second of a return.

A fixed budget of reliefs would leave a really slow machine in for as long as the budget is spent, so we did not build it. Instead, each such relief after the first makes the next need 2 s more of slowness, up to 12 s.
We first counted every relief. That delayed the third of three unrelated ones, which a test forbids. So only those count that come within 6 s of another view.

The first reliefs still happen. They are why the chaos test of a worker that no gateway reaches, which allows no view, can fail on such a machine. In the trials whose logs we kept, every worker that left was relieved, and not always the one that was cut off.

## Weighing a relief against its cost

In [the whole sale](whole-sale.md), relief made a view every 8 s and gained nothing, and the one really slow machine found the third used up. The patience above did not cure that: the VMs still saw a view every 11 s. It also made a really slow machine wait up to 12 s.

**The model.** The sale recorded each worker's lost time every 2 s. For a member machine's median worker, the geometric mean was 2.8%, and the logarithm had a deviation of 0.65. Its correlation was about 0.7 after 2 s, 0.4 after 10 and 0.2 after 20. The worst worker lost 1.9 times as much.
The stopped machine showed only 44%. The coordinator's test `noisy_hosts` draws from this, for twelve machines of three workers. The rest was not recorded, so it is assumed:

- Three machines lose twice as much, since three were out for most of the sale. An idle machine loses nothing.
- Probes agree with lost time, and take the stopped machine 2.9 times as long, which is just short of an eviction.
- The others wait for a machine for four times its loss beyond 2.8%. That factor gives about the sale's share of members, 73%. It gives more views than the sale's 35 in five minutes.

**The rule.** Each member runs up a debt: the seconds that it costs the others, less the noise. At one second, about what two views cost, it is relieved, if it is also shown to lack CPU time. That replaces the patience, and the separate average for late machines.
Noise is what a move would not save: the usual member's loss, and the moving average of the worst cost, as far as it came from members that are now well or out. Slowness that stays is never its own excuse.

| the noise counts | averaged over | views in five minutes, on one seed |
|---|--:|--:|
| (the old rules) | | 46 |
| once, without the usual loss | 12 s | 45 |
| once | 60 s | 36 |
| twice | 60 s | 17 |
| **four times** | **12 s** | **4** |
| four times | 60 s | 2 |
| four times | 300 s | 8 |
| six times | 60 s | 0 |

We had expected the plain rule to do, and it changed nothing. A spell of noise does cost a second. But it is then nearly over, so the move saves little. We chose the short average so that slowness that stays is not excused for minutes.

**Severe cases.** A second debt counts only what probes show beyond twice the usual time. It waits neither for the noise nor for the detector, which takes up to 6 s when a symptom often passes. We first put that line at 1.85 times, where noise stops being an excuse. Workers with half of their time then became severe, and broke the tests of the third.

| room for them | |
|---|---|
| Mild cases may use half of the third. | Not built. A cluster of under six could relieve no mild case, and a test wants two late machines of eight out. |
| A severe case always takes a mild one's place. | Not built. The return would come first, and it waits for loads. |
| **A severe case does not count the mild ones.** They return only if the others lack memory or CPU time. | Chosen. Up to two thirds can be out, if the rest have room. |

**A zone that is lost afterwards.** A relief needs the state to fit in half of the memory of those who stay, but a failure can then take many of them. The failover took spares back only if the state exceeded all the memory that was left.
Now all relieved workers return, in a planned move, as soon as it exceeds half. So the cluster ends with the workers that it would have had without any relief. Keeping room for a lost zone beforehand would forbid most reliefs of a full cluster.

**Result,** on three other seeds, of which the row for 40% used two. The old rules include the patience.

| | before | after |
|---|--:|--:|
| Views in five minutes | 49, 56, 51 | 2, 8, 6 |
| Mean members, of 36 | 26.5 to 28.0 | 35.2 to 35.9 |
| Until a machine that is stopped for two thirds of the time is out, 12 trials | median 13.7 s, two over 30 | 1.5 to 2.2 s |
| The same for one that loses 40%, 8 trials | median 13.7 s, one over 30 | **median 20.8 s**, one over 30 |
| Views in two minutes, with six workers on one crowded machine | 4, 4, 6 | 0 |
| The same, if each is called a machine | 4, 4, 6 | 2 |

So a moderately slow machine among noisy ones now stays longer. Among quiet ones it still goes within 3 s. The rig's moves take no time, and real ones took about half a second.

**On real processes,** six workers of a debug build ran the sale at 5,000 calls a second, and three in turn were stopped for 12 ms in every 18. They were out after 1.6, 2.1 and 2.4 s, and back 4.8 to 4.9 s after they had recovered.
With all six stopped like that for 8 s, no view changed. Nothing was refused, and the check passed. The machine was crowded, so that run had a higher priority, and its other workers lost 3 to 12% of their time.

Without that priority, at load averages of 65 to 140, none of nine stopped workers was relieved within the 10 or 20 s that we waited. Nor were three under the old rules, at 140, where every worker lost 33 to 70%.
A stopped worker shows only about 43%, so under either rule it stops standing out once the usual worker loses 14%.

So a moderately slow machine among noisy ones now stays longer. Among quiet ones it still goes within 3 s. The rig's moves take no time, and real ones took about half a second. None of this has run on real machines, so its effect on the p99 is unknown.

## An independent check

It found four faults. Each now has a test in the coordinator's rig, which failed before its fix.

| fault | cause | before | after |
|---|---|--:|--:|
| A severe case that returned for its memory was relieved again, without end. | Members report their first load a second after a view, one by one. The size of the state was the sum of the newest view's reports, so for a moment it was one worker's share. The rig had hidden that by sending all reports at once. The view before now counts until all are in. Evictions use the same figure. | 43 views a minute | 1 |
| A coordinator that could not hear a recovered worker relieved it as soon as it returned. | The severe debt shrank only while the worker was a member and was heard. | 4 views in 20 s | 1 |
| Mild and severe cases together emptied two zones of three. | Each kind had its own third. Losing the last zone then left no member, and the next view came after 3.5 s. The mild ones now return first. | one zone | two |
| A stopped worker stayed while the others lost 10 to 20% of their time. A real test seems to have met this. | Its own 44% stood out only now and then, and in between its severe debt shrank faster than it had grown. That debt now stands still while its probes stay slow and it loses 15 points more than is usual. | over 60 s | 7 s |

Three things remain:

- Relief and the return for memory share one threshold. A state whose size keeps crossing it costs two views each time.
- A coordinator that restarts has forgotten who was relieved, and lets them all return. With seven slow workers of twelve, the usual member was then slow, and nobody was relieved again.
- Mild cases return for a severe one even if that will not make enough room.
