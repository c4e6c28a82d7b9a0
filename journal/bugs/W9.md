# W9: one wrong clock of three moved the time a year ahead

**How it showed.** Two machines of three paused for 3 s and were evicted. The third had a clock that was a year ahead. The
cluster's time followed it, for good: timers ran early, and every ID with an expiry was refused.

**Cause.** The time was the median over the machines of the present view.

**Fix.** [The time moves only on evidence](../cluster-time.md), and otherwise stands still. The store's clock, the coordinators' wall clocks, the boot IDs and the wait of 10 s are gone.

**Test.** The cases that were expected to fail are now ordinary tests, in `crates/cluster/src/time/tests.rs` and, with real processes, in `wrong_clock.rs` of `testing/apps/rogue`.

| case | test |
|---|---|
| After a full stop, the only machine in reach is ahead, with its coordinator and the store. | `after_a_full_stop_the_time_waits_for_most_machines` |
| After a full stop, one of two clocks in reach is behind. | `one_wrong_clock_never_moves_the_time_even_if_it_is_left_alone` |
| A coordinator's wall clock is wrong after a full stop. | `a_coordinators_wall_clock_counts_for_nothing` |
| A coordinator's monotonic clock jumps during an outage. | `a_monotonic_clock_that_jumps_does_not_move_the_time` |

## The earlier fixes

The rest describes what that rule replaced. Its code and most of its tests are deleted.

**Fix.** The control log remembers how many machines the cluster has, and absent machines keep their votes. Each worker carries
the cluster's time forward on its monotonic clock, and an absent machine votes for that time unless the present clocks are within
a second of it. The number falls only after the remaining clocks have been right for ten minutes. Workers that have all just
started cannot carry the time, so they take no input until they know it. If the other machines stay away for 10 s, they write
an object, and take the earlier of their own clock and the time that the store gives it. A clock that is behind the last cut does
not count.

The store may share the worker's wrong clock. So coordinators carry the time too, and show it in their answers to heartbeats. If
one has outlived the workers, its time counts, and no wall clock does. Otherwise the coordinators' wall clocks are a third
opinion, and the earliest of the three counts. Neither rule applies if both the store and a coordinator on another host agree with
the worker's clock. Two machines then show that it is right.

Seed 27011707 showed another cause. A worker was paused in its first epoch, and then took its peers' old readings for fresh,
because its own last step was. It stayed behind by the whole pause, and held the time back once half of the machines were absent.
Readings now count as fresh only if the step before them is recent. And a worker that is behind, as after a suspension, follows a
minority's cuts to within a second.

A time that an earlier clock had held back used to stay behind after that clock was set, as it soon is on a machine that has just booted. The worker
now goes on asking the store and the coordinators, and catches up once all of them agree with it. And if all coordinators are on the worker's host, one
that agrees with the worker and the store outvotes the others. A process that differs from the rest of its host is no second machine.

A worker whose clock was behind could still hold the time back, even if a coordinator had carried it. The earlier of two clocks set the next cut's time, then agreed with that cut, and so was sure.
Seed 17242002608 of `--additions` had a clock that agreed with the last cut from the start. A cut is only a lower bound. So until a worker has seen most machines agree, it now compares its time with the other clocks
before it takes input. It moves on to what a coordinator has carried, or to the median of all machines' clocks, in which those that are absent or silent count as earliest. The coordinators' machines have votes in that.

Containers have addresses of their own, so a coordinator in one used to confirm the clock of a worker on the same machine. Every clock now comes with a hash of its kernel's boot ID. Coordinators on one kernel
have one vote, and none if a worker shares it. To confirm a worker's clock, a coordinator must be as far from it as any that has answered.

Catching up with a coordinator caused a new bug. If both clocks of its machine had once jumped ahead, the monotonic one too, the time followed at the next loss of all workers.
A coordinator now offers no carried time while the cuts of all machines stay over 10 s behind it. Cuts that it only reads late come closer one by one, and do not count.

**Test.** The tests in `crates/cluster/src/worker/epoch/clock.rs`, and `a_checkpoint_keeps_the_number_of_machines`. The simulator
checks that a minority of clocks never moves the time ahead, also while it is alone in the view, and has a planted bug for that.
`an_epoch_has_a_time_at_which_it_may_have_begun` runs that seed. `wrong_clock.rs`, in `testing/apps/rogue`, has real processes
and a store that shares the wrong clock. `a_clock_that_agrees_with_the_last_cut_does_not_hold_the_time_back` runs the other seed.

**Cost.** After the loss of all workers of three or more machines, commits resume 10 s later if most machines stay away, and
only once the store takes a write. A
checkpoint's cut in such a cluster has one more field at its end; older cuts still load. The frames between workers have new
fields, and so has the answer to a heartbeat. After a full stop, a coordinator's clock that is behind can hold the time back, as
the store's can, unless a coordinator on another machine than the worker's is right. A container on the worker's machine no longer counts as that.
A worker that starts while machines are absent takes no input in its first epoch, and begins the second at once.

**What stayed open.** No system can keep all three promises if every process was stopped, and only one clock is in reach afterwards.
Compare a stop of a year with right clocks, and a stop of a minute after which that clock is a year ahead. The processes see the
same in both. The first needs the time to move by a year, the second forbids it, and commits must resume in both. We believe the
clock, since a long stop is the common case, and a process cannot tell whether the store's clock is its own.
`one_machine_cannot_move_the_time_although_the_store_shares_its_clock` and `testing/known-bugs/store-shares-the-one-wrong-clock.py`
show it, and are expected to fail.
Two clocks that differ are no better: either may be the wrong one. The store does not settle that, since it may share either.
`the_only_remote_coordinator_cannot_hold_the_time_back_after_a_full_stop` is expected to fail. In that test the worker and the store show T, and
the coordinator an hour less. Either the coordinator is behind, or the store is on the worker's machine and that is an hour ahead. Each case has one wrong clock,
and every process sees the same in both, so any rule that commits is wrong in one of them. An address cannot tell them apart, since a folder has none, and a
proxy hides the store's. Refusing calls until another machine returns would be right in both. But a lone worker with a wrong clock would then never
commit, although enough of the cluster is left. We take the earlier clock, since a time that is behind catches up when
that clock is set or more machines return, and one that is ahead has expired IDs for good. Likewise, a jump of the remaining clocks while their processes run, as after a suspension, looks like the
original fault. It is not followed until more machines return, or the workers and coordinators restart.
The same holds for a worker's clock that is behind, while the right clocks in reach are on no more than half of all machines. They look exactly like half of the machines, or fewer, being ahead, and those
must not move the time. `the_earlier_of_two_machines_cannot_hold_the_time_back_after_a_full_stop` is expected to fail. Two attempts let the store break a tie of exactly half. Both moved the time ahead where it had
been right, when the store was on one of the wrong machines, and both made input wait for a store that was down. Neither is in the code.
A coordinator cannot notice a jump of its monotonic clock while machines are absent, or during the outage itself. That looks exactly like a long outage in which another machine's clock stood still, which is far more common.
So its time counts, and `a_monotonic_clock_that_jumps_during_an_outage_cannot_move_the_time` is expected to fail.

**Limits.** Workers in containers count as several machines unless they have the same `--machine`, as the guide says. A sandbox that has a kernel of its own, and yet its host's clock, counts as a machine.

**Attacked.** An independent check tried a stop of 12 hours, with right clocks, after which one machine of three came back. The
first fix had caused a new bug there: calls committed with a time 12 hours behind, which would have lasted for an hour. It also
believed any clock that was ahead by under 15 minutes. The store's clock replaces both rules. With real processes and a folder
store, the time was then right to 20 ms after that stop, also with two machines of five, and with a lone clock that was five
minutes or a year ahead. The simulator no longer excuses a minority of clocks that has been alone for long.
A second check found that the coordinators' clocks had caused two new bugs, with all other clocks right. One coordinator of two
held the time back after a full stop, if its clock was behind. So did one that had been suspended while the workers were lost. The
rule of two machines mends both: `of_two_coordinators_neither_moves_the_time_after_a_full_stop` and
`a_coordinator_that_was_suspended_does_not_hold_the_time_back`. These ran only on the model of the clocks.
A third check only read that rule. It tells machines apart by their addresses, so containers on one machine count as several, and their clock can then outvote a coordinator that has carried the time.
A fourth check judged two seeds in which the time was ahead, 17179869327 of `--additions` and 62000121 of `--restores`. In both, most clocks were wrong in an epoch that got no cut, and a worker carried that epoch's time on.
A cut would have had the same time, so no promise was broken. The simulator had counted wrong clocks only at cuts. It now also counts them when a new epoch begins, and excuses only a true majority there. It still finds the planted bug of the absent votes.
That check also read the rule for catching up. A coordinator that falls silent keeps its last reading, so its loss does not let a wrong clock through.
A fifth check read that change of the simulator, and ran both seeds. The new excuse needs more than half of all machines, absent ones included, and replays do not count. In the first seed, two clocks of three were 2.9 s and 1.6 s ahead.
As before, a machine counts as wrong from its first jump on, and a majority excuses the rest of the run.
The comparison of clocks and the boot IDs ran against the code without them, in 590,000 restarts on the model of the clocks. Those had two to five machines, up to three coordinators, and up to two wrong clocks.
Where the wrong clocks were a minority, the time became right in 36,190 in which it had been behind, and in 2,258 in which it had been ahead. In none of those did it newly move ahead, or wait for the store.
In 200 it fell behind where it had been right: a container had confirmed a right clock against the only other machine. In 296 the time now follows most machines' clocks, which were wrong.
A sixth check restarted the workers of real processes on one kernel in 15 ways, with and without that comparison: coordinators that were frozen, dead or slow to answer, clocks ahead and behind, and full stops.
Commits resumed no later than before, at most 13.5 s after the workers started. One case had become right. One had become a year ahead, after the jump of a monotonic clock, and is right again:
see `a_coordinator_whose_monotonic_clock_has_jumped_cannot_move_the_time`. Three stay behind, as the known issue and the paragraph on jumps above describe.
The original scripts of W1 and W9 hold, and the simulator still finds its three planted bugs of the time. The check accepted the 200 and the 296 cases: the first are the known issue, and the others have no promise.
It also read the changed model, the transcript `dead_worker`, whose replies are the same and come an epoch later, and `--bursts`, which adds runs and removes none.

Mixed seed 94,009,221 then reported that a minority had moved the time. Its trace shows two clocks of three years ahead, and all three voting in an epoch of a view that the log had already replaced. That is a true majority.
The simulator had counted wrong clocks at an epoch's beginning only in the log's newest view. It now counts them in the view that begins the epoch, and still excuses only more than half of all machines.
An independent check read that change, and ran the seed with both simulators. The threshold is the same, so a minority is excused no more than before.
