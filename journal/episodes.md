# Three causes of the sale's slow moments

## Checkpoints

On 96 workers, [the epochs around a checkpoint were 20 to 55% longer](own-cores.md#what-stands-in-the-way). We went through the traces of five runs on virtual machines, by each epoch's distance from a checkpoint.
These are the means of one quiet run, over eleven checkpoints:

| epochs after the checkpoint | epoch, ms | an engine computes | the worst engine waits in the run queue |
|---|--:|--:|--:|
| 60 to 30 before | 12.7 | 2.2 | 2.9 |
| 0 | 13.0 | 2.5 | 3.1 |
| 6 to 9 | 15.2 | 2.4 | 4.6 |
| 10 to 14 | 17.5 | 2.7 | 6.0 |
| 20 to 24 | 13.1 | 2.2 | 3.0 |

**The engines wait for a core.** Workers take turns by their index, so the eight encoders of a machine run at about the same time, beside its eight engines. An engine that wakes behind one waits for much of a time slice, and all others wait for that engine.
Among each run's worst 2% of epochs, the run queue was the largest cause in 29 to 76%.

We had suspected sealing on the engine's thread, which costs under 0.3 ms once. Uploads do not use the tunnel.

### Options

One build changed the encoders' way at each checkpoint, and merges followed it. `git log -- flips/ways.py` finds it, with its scripts.
One quiet machine ran three groups of eight workers, on eight cores each, with a folder as the store. The sale ran at 150,000 calls a second, three times for 100 s, without link-time optimization. Each way had about 35 checkpoints.

| in the 0.9 s after a checkpoint, ms | the epoch that a call meets | p99 of epochs | a median save takes |
|---|--:|--:|--:|
| as before | 7.5, 5.6, 5.3 | 18.2, 11.8, 11.7 | 25 to 33 |
| a thread with `SCHED_IDLE` | 5.4, 4.5, 4.3 | 13.3, 8.8, 8.9 | 32 to 43 |
| **it yields after each 0.1 ms** | **5.8, 4.4, 4.2** | **13.8, 8.3, 8.1** | 29 to 35 |
| it sleeps for 0.3 ms instead | 5.4, 4.6, 4.4 | 10.6, 8.2, 8.2 | 88 to 117 |

The standard errors of the first column are 0.3 to 0.8 in the first run, whose host was busy, and 0.1 to 0.4 in the others. The later epochs, in which merges run, were 9 to 13% shorter with yields. The idle thread happened to get more merges than the others.

All three gain about a fifth. We chose yields, since they need no thread and hardly delay a checkpoint. An idle thread would starve on a busy machine, and could not raise its priority again.
Yields could starve it too, so an encoder stops them while it has waited for 20 ms longer than it has run. The measured build had no such limit.

These epochs are still 13 to 28% longer than the later ones, against 27 to 44% before. Sorting, parity and the upload do not give way. **The change has not run on virtual machines,** and we have no figure for the calls' p99.
Only the limit has a test. None would notice if an encoder no longer gave way.

We did not try turns that are spread over the whole gap, or owners' machines that store nothing. The first would put one encoder beside the engines most of the time, and the second changes who keeps a partition.

## Owners that stayed wide

One run kept eleven machines for 60 s, at a rate that four carry with ease. Coordinators do not log [their limit](how-many-owners.md), so we inferred the cause from their proposals.
A limit is forgotten 2 s after the rate has fallen below 0.7 of the one that showed it. That run narrowed 3 s after its load, so its limit was of under 360,000 calls a second. It had widened only in the set-up's first seconds, which made 160,000 a second, and the rest made 1,200,000.

So the limit probably came from the set-up's slow start. Doing far more disproved it only if that was done with ease, and a set-up's epochs are long. A load that began before it was forgotten then confirmed it, for up to five minutes. We cannot rule out a second strain under that load.

| option | |
|---|---|
| Drop a limit that is far exceeded, with ease or not | Not built. Owners could then narrow under a load that only the wide ones carry. |
| Forget it when the rate falls below its peak | Not built. Catching up after a widening makes such a peak, so they would narrow and widen by turns. |
| Try fewer owners now and then | Not built. Each try under a real peak would refuse calls for over a second. |
| **What the owners now do takes its place** | Chosen. |

In the coordinators' test with those rates, the owners narrow within 4 s of the load's start. Without the change that test fails. It has not run on virtual machines.

**Two cases remain.** A limit that no later load exceeds is believed for five minutes, also if dearer calls or a passing fault caused it. And narrowing takes about 3 s, so a load that follows a set-up sooner begins on many owners. One did for 0.5 s, which was its run's worst moment.

## A handover

These are three changes of view in the traces, on one machine that stayed an owner. Times are in ms from when its first worker joined the new view's recovery.

| | a mildly late owner | a very late one | an eviction |
|---|--:|--:|--:|
| the oldest epoch that is lost began | -39 | -23 | -23 |
| the first new epoch began | 7 | 19 | 30 |
| its opening was delivered | 22 | 31 | 49 |
| it was applied | 42 | 81 | 90 |
| its cut was read | 69 | 114 | 117 |
| **from first to last** | **108** | **137** | **140** |

A call of the lost epoch had waited for up to one more epoch before that. **So the delay is five parts of 12 to 50 ms in a row, and we shortened none.** The first epoch has three to four times the usual calls, and the next two or three shrink back.
We did not look at what gateways send again.

- **An heir's caches cost little.** From the third epoch on, two heirs computed about as long for a call as the other owners.
- **But an heir may be a slower machine.** One needed twice the others' CPU time for the rest of its run, with only 0.1 cores stolen. Its handover delayed calls by up to 287 ms. Pings of an idle standby do not show that. The time that it takes to apply its feeds might.
- **Each heir waits for its helpers in its first 55 epochs or so,** since [a new function is tried there](slow-functions.md) for one call in each epoch. Its engines are blocked for 0.2 to 1.4 ms of each on average, and the worst of eight for 1 to 5. That showed in all five heirs that we looked at.
  Commit 4e3870c7 counts the function's other runs of that epoch too, which are in the step anyway. With 50 calls in each epoch, its test's trial ends after 3 epochs instead of 128. [It has landed since](late-input.md#the-heirs-trial-of-functions).

### What stands in the way

A handover that waits for the last cut would lose no epoch. But its oldest call would still wait for an epoch, a cut, the recovery, a large epoch and another cut. On paper that is 119 ms against 133 for the first column.
Only heirs that take over between two epochs, from writes that are not yet confirmed, would avoid the first cut and the backlog. That is a new protocol. The opening is the largest part that could go without one.

## Two bad machines in one team

In a whole sale with commit 2660dcc3, a team lost its third machine, and the hosts of the other two each took about four cores of eight. They handed over to each other some 55 times in 36 s.
Many of those proposals name about 54 ms, which is about where a silence counts as a stop. A stopped owner is replaced without the usual quiet time, so each stall of that length cost a handover, to a machine that was no better.

That is not fixed. The small remedy is to ask a longer silence of an owner whose heirs have lately been as silent. The real one is to give such a team a copy on a prompt machine first.
