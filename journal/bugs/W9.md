# W9: one wrong clock of three moved the time a year ahead

**How it showed.** Two machines of three paused for 3 s and were evicted. The third had a clock that was a year ahead. The
cluster's time followed it, for good: timers ran early, and every ID with an expiry was refused.

**Cause.** The time was the median over the machines of the present view.

**Fix.** The control log remembers how many machines the cluster has, and absent machines keep their votes. Each worker carries
the cluster's time forward on its monotonic clock, and an absent machine votes for that time unless the present clocks are within
a second of it. The number falls only after the remaining clocks have been right for ten minutes. Workers that have all just
started cannot carry the time, so they take no input until they know it. If the other machines stay away for 10 s, they write
an object, and take the earlier of their own clock and the time that the store gives it. A clock that is behind the last cut does
not count.

**Test.** The tests in `crates/cluster/src/worker/epoch/clock.rs`, and `a_checkpoint_keeps_the_number_of_machines`. The simulator
checks that a minority of clocks never moves the time ahead, also while it is alone in the view, and has a planted bug for that.

**Cost.** After the loss of all workers of three or more machines, commits resume 10 s later if most machines stay away, and
only once the store takes a write. A
checkpoint's cut in such a cluster has one more field at its end; older cuts still load. The frames between workers have new
fields.

**Still open.** While most machines are absent, only two clocks are left, and nothing can outvote either. If the store's clock is
behind by less than the outage, so is the cluster's time. If the store shares the wrong clock of the only machine that is back,
that clock is believed. A jump of the remaining clocks while their workers run, as after a suspension, looks like the original
fault, and is not followed until more machines return or the workers restart.
In one of 24,000 mixed seeds, 27011707, an epoch's time was 0.2 s earlier than the simulator allows, in a run in which only one worker was left for a time. That is within the contract's 2 s, and is not traced.
`an_epoch_has_a_time_at_which_it_may_have_begun` runs that seed, and is expected to fail.
`one_machine_cannot_move_the_time_although_the_store_shares_its_clock` shows the case of a shared clock, and is expected to fail.
`testing/known-bugs/store-shares-the-one-wrong-clock.py` shows the shared clock. The other two cases have no script.

**Attacked.** An independent check tried a stop of 12 hours, with right clocks, after which one machine of three came back. The
first fix had caused a new bug there: calls committed with a time 12 hours behind, which would have lasted for an hour. It also
believed any clock that was ahead by under 15 minutes. The store's clock replaces both rules. With real processes and a folder
store, the time was then right to 20 ms after that stop, also with two machines of five, and with a lone clock that was five
minutes or a year ahead. The simulator no longer excuses a minority of clocks that has been alone for long.
