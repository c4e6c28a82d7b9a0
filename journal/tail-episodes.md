# The episodes that make the sale's p99

## The problem

[On 96 workers](where-the-time-goes.md#with-three-steps-and-a-leader-that-moves) the sale's p99 was 148 to 402 ms, while a quiet stretch had 53. In a run of 30 s, any 0.3 s of trouble is the slowest 1%.

## The questions for many machines

The episodes come from hosts that take cores under load, and from cold connections between machines. Loopback has neither, and teams need nine machines. So these use the 25 machines, and a second one for the load.

1. Do the changes below shorten or remove the episodes, in turns with the commit before them?
2. Where does the time go in a handover's first epoch, and in a load's first epochs? The earlier recordings were not kept.
3. Does one handover now cover a silent machine?

## The runs

They took 54 core-hours, on hosts that were noisier than in any earlier run. Each was 30 s at 250,000 calls a second on 96 workers, in this order. All builds lack link-time optimization, so they compare only with each other. Every check passed.

| build | p50 / p99, ms | its lowest limit | owners' machines | handovers | their first epochs, ms |
|---|--:|--:|--:|--:|--:|
| changes 1 to 6 | 69 / 355 | 5.8 / 39 | 4 | 3 | 95 to 130 |
| aa1f1c5d | 90 / **721** | 10 / 36 | 9 to 11 from 0.4 s | 6 | 34 to 252 |
| changes 1 to 6, without helpers | 81 / 305 | 6.0 / 25 | 4 | 5 | 70 to 122 |
| aa1f1c5d | 55 / **604** | 6.3 / 25 | 4 | 2 | 99, 138 |
| changes 1 to 6 | 59 / 376 | 9.5 / 41 | 4 | 1 | 136 |
| changes 1 to 6, without helpers, for 20 s | 43 / 241 | 7.7 / 18 | 4 | 1 | 58 |
| aa1f1c5d | 65 / **412** | 7.5 / 40 | 4 | 3 | 100 to 159 |
| all changes | 77 / **194** | 8.0 / 46 | 4 | 1 | 31 |
| aa1f1c5d | 87 / **321** | 13 / 45 | 8 to 10 from 0.3 s | 6 | 26 to 121 |
| all changes | 115 / **3,101** | 7.3 / 28 | 4, but 9 to 11 for 8 s | 5 | 50 to 80 |
| aa1f1c5d | 67 / **277** | 9.9 / 66 | 9 or 10 from 0.3 s | 2 | 85, 121 |
| all changes | 64 / **109** | 13 / 34 | 4 | 1 | 41 |
| all changes, for 15 s, with an owner's machine frozen for 3 s | 58 / 343 | 9.5 / 42 | 4 | 2 | 38, 66 |

**Two runs with all changes had 3.2 and 4.2 times the limit, and the third collapsed.** The five without had 277 to 721 ms. So the aim of twice the limit is still missed, and three runs are few.

The collapse began in the log. Its leader handed over at 4.8 s, and 0.5 s later an election that nobody had planned chose the third replica, which was losing 1.5 cores. It led for 6 s, and cuts took up to 1 s, while the owners' epochs were short.
The load's machine lost 4.6 cores meanwhile, and 400,000 calls were refused at first. No change here touches the log, but no run of aa1f1c5d did the same.

## A handover's first epoch

We listed each epoch's steps, and what each owner's engine threads did in it.

| the worst thread of a machine, ms | computing | blocked |
|---|--:|--:|
| it has been an owner under this load before | 12 to 30 | mostly 0 to 3 |
| it has not | 16 to 38 | **10 to 73** |
| the same without helpers | 13 to 36 | 0 to 5 |
| the same with change 7 | 4 to 25 | 0 to 6 |

**The largest part was [the trial of new functions in a helper](slow-functions.md).** Each worker made 128 trips for each function within one step. A trip was meant to cost 8 µs, and on these machines costs over ten times that.
The same happened in every load's first epoch. The next epochs then took only a few hundred calls, as we read it because the calls had seemed dear, and a backlog built up for 0.3 s. That alone is the slowest 1% of a run, and it looked like strain.

What is left of a first epoch is its backlog: 60,000 runs take 60 to 90 ms, as in any other epoch.

## The changes

Only the first column of figures is each change's own. It comes from its test, which we saw fail without it.

| | change | in its test | on the VMs |
|---|---|---|---|
| 1 | A late owner also owes the time by which epochs overrun their work and their round trips. | With epochs of 60 ms it goes within 550 ms, against 1,100. The averages of the pings take most of that. | Not told apart. One heir that lost 3 cores went after 1.1 s. |
| 2 | While there are few calls, a machine counts as at least as late as it was under the last load. | The heir is the one that was prompt under load. | Not told apart. |
| 3 | Strain must last for half a second, and a limit is dropped once the owners do far more with ease. | A backlog of 0.4 s widens nothing. | None of eight runs widened at the start, against three of five. |
| 4 | A late machine joins only if that halves the largest share. | It stays out, however busy the others are. | Not run at 1,000,000 a second. |
| 5 | A worker that has stopped takes its machine out with it. | One handover covers a machine whose workers are noticed one by one. | A frozen machine cost one handover, a pause of 101 ms and no eviction. A silent one was not measured. |
| 6 | A recovery redoes only the epochs that a standby lacks. | It reads one cut's outputs, against five. | No zone was cut off. |
| 7 | A new function is tried in a helper for one request in each epoch. | One trip in an epoch, against 50. | See above. |

Change 3 delays a widening that is needed by up to 0.4 s. With change 7, a function's second call in an epoch runs in the step even while the function is new, and is interrupted there if it is slow.

## The earlier faults

These come from [the logs of those runs](where-the-time-goes.md#what-stands-in-the-way) and from the code.

- **The silent machine did have a handover first.** But each worker has its own probers, so it left out one worker of eight, and the other seven were evicted. Change 5 is for that.
- **All stayed owners after that eviction** because the false limit of the load's start forbade narrowing. In the other run they narrowed after three epochs.
- **The 426 redone epochs and the recovery of over 1.2 s probably have one cause.** A third copy that misses a dead owner's last output stays behind until the next checkpoint, and the store was taking none. It is fed all later outputs, but a recovery read them all from the log.
  The eviction mended only the partitions that each worker then owned, so a later heir met the same gap. We did not reproduce that on processes. Change 6 spares the reading, but the heir must still apply all that it was fed. Better would be a standby that fills its gap at once.
- **The zone did rejoin,** 52 s after it was back. Its standbys were too far behind for the feeds, and loaded from a store that was still degraded.
- **We did not find why the log needed 0.85 s for a leader.** Its timeout adapts between 0.1 and 1 s, and elections log neither that nor their refusals.

## What remains

- **An election soon after a transfer of the log's lead** has now been seen twice. It can choose the worst replica, which then leads for at least 5 s.
- **In one run of aa1f1c5d a few calls took 11 and 18 s,** around two handovers. We did not find out why.
- **Lateness that builds up slowly** still gives moments of 300 to 1,000 ms before its handover. A handover also replaces prompt owners, by standbys that look better only because they have less to do.

## What is tested

The cluster's tests, five of the engine's suites with the serial oracle, and the simulator's quick tests pass. Not run: the simulator's slow seeds, any test with real processes, and the search for planted bugs, of which two were planted anew.
The tests of helpers matter most for change 7. Change 6 alters what workers tell each other in a recovery, and the protocol's record was not checked.

Later, at ce73e74d, the simulator's slow seeds for owners and standbys, the protocol's record, and the tests of helpers, handovers and teams on real processes all passed. [The next entry](quick-handovers.md) follows up what remained.
