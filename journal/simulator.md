# The simulator

A fault test on real processes takes seconds, and a failure seldom repeats. The protocol's worst
moments, such as an append that lands after its view has ended, last milliseconds. So `testing/sim`
runs whole clusters in one thread from a seed, and holds every reply against the contract.

    cargo run --release -p epochwright-sim -- run --seeds 10000
    cargo run --release -p epochwright-sim -- trace 631
    cargo xtask mutants

## Choices

- **Simulate at the state machines, not at the sockets.** A simulated network under the real
  processes would cover their wiring too, but the engine has a thread of its own, and Kafka's client
  is C. We did not try it. The price is that the processes and the gateway are not covered.
- **A reply is judged as it leaves a worker**, whether or not anyone hears it.
- **Bounds are often tiny**, and each seed uses only some kinds of fault, so that they pile up. One
  fault is a view with no reason, since no answer may depend on a coordinator being right.
- **The engine's clock is erratic**, so that calls are carried and shed.
- **It counts what it reached**, and the 2,000-seed test fails if rare paths stop being reached.

10,000 seeds took 16 s, or 23 ms of CPU each, on 32 cores shared with other load. They made 118,009
faults, 48,213 views, 103,808 recoveries with a replay and 214,779 compactions, and all passed.

With moves, upgrades, bad calls and evicted replies added, and after the fixes below (af61f3f), **100,000 seeds
all pass**: 1.2 million faults, 580,000 views, 1.2 million recoveries with a replay and 29 million commits.
At 5bb44d5 `cargo xtask mutants` had 24 planted bugs. The simulator found 23, and a test of the store the other.
At b87431d, with starvation among the faults, it was 26 and one.

## What it found

The first 23,000 seeds, under Aria's commit rule, found nothing. With repair and the erratic clock:

1. **Rations could stop all progress** (11 of 4,326 seeds). With slow enough functions, the same
   calls were carried, shed and sent again for a minute. A run can spend one entity's ration and
   then be turned away at another, so nothing promised that anyone finishes. See [rations](rations.md).
2. **A lookup could be answered `Shed`** (10 of 1,425), if it arrived in the epoch that shed its call.
   That answer is for calls. It now gets `Unfinished`.

A later run of 100,000, with up to six bad calls in a seed, failed three. All were late, none wrong.

3. **A call on trial did not finish for a minute.** It may not guess, so it finds one entity a round, and
   its path changed with each epoch's seed. A slow clock left it three rounds. A trial now gets all 32.
4. **A long replay was repeated for each death.** A bad call ended every view before its first checkpoint.
   After a replay of over a second, with a case open, a view now takes that checkpoint first.
5. **Each death of the last member cost 3 s more**, waiting for workers as if everything had been
   restarted. A spare that was there before the death now takes over after one.

The bound on unsaved time was at first never reached here. Drawn from 5 ms up, it failed 15 of the first 243 seeds.

6. **A full cluster could stay full for ever.** The empty epochs that carry a checkpoint counted as unsaved
   time. Where they took longer than the bound, each checkpoint ended with the next one overdue. With the
   real bound that needs a store that takes over 20 s for every checkpoint. They no longer count.

Two of the next 20,000 seeds were late.

7. **One call took 26 s, and another 45.** We first blamed the new bound, but they were as late without it. It was
   the third finding again, for a call that is not on trial: its limits double after 256 epochs, and these epochs
   took 100 ms. A call now also earns a round for every 16 epochs. Both seeds then passed, with the other 19,998.

## Hot keys

Batches had at most 12 calls, so in 2,048 seeds no crowd ever formed. We saw that with a temporary counter in every
branch of the commit rule. One seed in four now adds bursts of up to 600 calls, and one in a hundred of 10,000. A
burst's calls share a root, a function, both or neither, and most calls between entities go to two hubs.

| times, in 2,048 seeds | before | now |
|---|--:|--:|
| a crowd forms | 0 | 3,274 |
| it disperses | 0 | 1,350 |
| its pass is postponed | 0 | 11 |
| repair is cut short | 0 | 11 |
| the budget for offers runs out | 0 | 37 |
| a call is rescued from its wait for a ration | 34 | 1,123 |

Another 10,000 seeds also reached a crowd that lasts until draining. None found a wrong reply. Still never reached:
the serial phase's shedding, and its limit on runs in vain. Both need transactions far longer than these.

**Our first version was wrong.** 34 of 1,840 seeds missed the 30 s in which all calls must finish. In the 11 that we
traced, commits never stopped, but most calls were shed. The erratic clock makes a call seem to take up to 300 ms, so a
burst was minutes of work for one entity, and rations refused it as designed. The limit stayed. The overload now ends
with the faults: after them a whole burst seems to take [some seconds](outside-review.md). Slow clocks also thinned the bursts before
repair saw them, so in half of these runs every call is cheap.

## Towards a million seeds

`run --mixed` takes every kind of run in turn. A seed costs about 0.2 s of CPU, so a million take about 55 core-hours. The profile is flat: its largest part, 11%, was
the table of old IDs, and a load of few IDs now skips half of that. We ran three campaigns on eight-core VMs, and fixed what each had found before the next.

| commit | seeds | failed |
|---|--:|--:|
| fe60618 | over 116,000 | 14 |
| 5b8bb65 | 217,000 | 9 |
| e5d5e4d | 154,840 | 9 |

**A million seeds do not pass yet.** No reply was wrong. Findings 10 and 13 broke other promises, and the rest only made something late.

8. **A call that picks a cold value at random never finished.** We had blamed the cache, for dropping values too soon. But the call asked for another key in each epoch, since its time and random
   numbers are the epoch's. Keeping its random numbers would not help keys that follow the time or a busy counter. So a new need for a value now counts as a stall, and after eight stalls the epoch waits
   for the store, until that has been silent for a second. That delays all calls, and is the last resort. At first calls that merely queued for the store did it too, and slowed audits of cold values. A call must now have stalled in most of its epochs.
9. **Quick epochs shed calls before the store could answer.** The allowance of 512 epochs was meant to be a second, and was 150 ms. At most one epoch in 2 ms now counts.
10. **A purge ended with old data in the store** (2 seeds). An upload that had seemed to fail landed after clean-up had deleted its object, which the purge had crossed off by then. It now needs one listing without any of them.
11. **A late pin held up a purge again**, on a worker that had started after its release was trimmed, or after the clock had jumped. Checkpoints now repeat recent releases. Keeping their records would have delayed the next purge by 30 s.
12. **Each new view restarted every spare's probation**, of up to 32 s, because a spare needs a moment to read it.
13. **A clock that jumped ahead ended every quarantine.** A gap between cuts now counts as a minute at most.
14. **A full cluster took input only after every second checkpoint**, and never while a call was deferred, since the workers' reports were always one checkpoint old. Each checkpoint now lets one epoch in.
15. **A burst blocked its own topic**, and so each retry finished only the calls of its first epoch. Calls that are already deferred now wait.

The test was wrong about the ends of topics after a clock that was far behind had been set right (3 seeds). Cuts then forget the ends, as designed. It now knows that, and a restore keeps what cuts reported.

### The late seeds

After those fixes, about one seed in 15,000 was still late, although the cluster went on working. We kept twelve such seeds, and found these causes.

16. **Harmless requests ran in small groups for 70 s**, after ordinary faults had struck them. Their repeats took the room of requests that had yet to run. A group now grows again when it passes, and the smallest groups go first.
17. **A harmless request that was struck alone twice waited for 40 s.** A quarantine now doubles instead of growing fourfold, so it takes three such coincidences to pass 30 s. A bad request crashes two more workers on its way to the longest delay.
18. **Deferred calls were shed before a blocked topic could drain.** Up to 256 on each worker now wait for a topic as long as they would for the store.
19. **Short epochs that waited for the log kept their small size.** The sizes aged only by the time that epochs ran. They now age by the time between epochs too.
20. **Timers got a quarter of an epoch that was mostly waiting**, which was nearly nothing. Overdue timers now get their share of the time between epochs too.

With these, 40,000 new seeds passed. `--poison` with seed 101202 is still late.

We also tried to derive the audit's time limit from its pace, for settings that let a worker fetch only one value at a time. That would have loosened the test, so we left the limit as it is.

## Would it find a bug?

`cargo xtask mutants` plants each of these in a copy of the sources, and runs seeds from 0.

| planted bug | seed | how it showed |
|---|---|---|
| replies leave before their cut counts | 3 | two different final replies |
| an evicted worker deletes newer views' snapshots | 1 | checkpoint cannot be restored |
| an evicted worker's cut counts | 41 | assertion |
| a cut counts without naming the one before | 0 | time ran backwards |
| a late proposal counts as a view | 55 | calls resumed too late |
| a restarted worker carries on in the old view | 0 | assertion |
| a checkpoint is announced before all of it is stored | 4 | a worker halted |
| the input is trimmed past the checkpoint | 154 | a worker halted |
| survivors do not roll back | 2 | assertion |
| clean-up deletes a running compaction's output | 0 | checkpoint cannot be restored |
| a partial merge forgets deletions | 4 | a replay diverged |
| a failed append is never repeated | 1 | no progress |
| only the last step is sent again on a new link | 2 | no progress |
| an epoch's time follows a clock that jumps back | 2 | time ran backwards |

One more survived 2,000 seeds and was dropped: survivors keeping their partitions although they had
missed a checkpoint. By our reading it is no bug. A checkpoint needs every member, and a worker that
leaves the view drops all that it holds, so the case cannot arise.

### All the planted bugs at once

The list grew to 160 bugs, each tried only by whoever added it, because a full run took too long. It used one copy of the sources, and first ran 2,000 seeds of each kind with no bug planted.

| change | why |
|---|---|
| Several copies work at once, and each builds one set of programs. | A copy's first build takes 270 s of CPU time, and a later one about 5 s. Copying a built folder saves only the dependencies, since the compiler's cache is lost when its folder moves. |
| A search stops at its first failure. | Half of the simulator's bugs show by seed 10, and nine in ten by seed 90. The hardest took until seed 720. |
| Only the seed or test program that failed runs again with no bug planted. | That proves as much as 16,000 sound seeds did. It also caught our own mistake of running the engine's transcripts in the wrong folder. |

Two old bugs no longer compiled, and were repaired. **All 167 are found**: 126 by the simulator, and 41 by tests. One bug of the commit rule, new numbers for equal rows, was found only by a transcript.

| three full runs, on 12 cores at the lowest priority, with load averages of 70 to 280 | found | minutes | CPU minutes |
|---|--:|--:|--:|
| from nothing, with the wrong folder and the two stale bugs | 146 of 162 | 28 | 138 |
| with most copies built, and a new bug that did not compile | 166 of 167 | 24 | 150 |
| with all copies built | 167 of 167 | 17 | 131 |

So 32 idle cores need at least four minutes. We have not measured that.

### Two limits that had become loose

An independent review found both. The watchdog that fails a run without progress fired only once, and was ignored during a run's last check, so nothing limited what came after. Its clock now stands still during that check, and then goes on.
And the gateway's [model of overload](overload.md) had been given one fixed set of keys. It draws new ones in each run again, and prints their seed. Thirty runs passed with no change to the gateway.
