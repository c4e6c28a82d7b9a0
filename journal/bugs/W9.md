# W9: one wrong clock of three moved the time a year ahead

**How it showed.** Two machines of three paused for 3 s and were evicted. The third had a clock that was a year ahead. The
cluster's time followed it, for good: timers ran early, and every ID with an expiry was refused.

**Cause.** The time was the median over the machines of the present view.

**Fix.** The control log remembers how many machines the cluster has, and absent machines keep their votes. Each worker carries
the cluster's time forward on its monotonic clock, and an absent machine votes for that time unless the present clocks are within
a second of it. The number falls only after the remaining clocks have been right for ten minutes. Workers that have all just
started cannot carry the time, so they take no input until they know it, for up to 10 s.

**Test.** The tests in `crates/cluster/src/worker/epoch/clock.rs`, and `a_checkpoint_keeps_the_number_of_machines`. The simulator
checks that a minority of clocks never moves the time ahead, also while it is alone in the view, and has a planted bug for that.

**Cost.** After the loss of all workers of three or more machines, commits resume 10 s later if most machines stay away. A
checkpoint's cut in such a cluster has one more field at its end; older cuts still load. The frames between workers have new
fields.

**Still open.** One machine that starts alone after the loss of all workers cannot tell an outage from a wrong clock, since both
look exactly the same to it. If the others stay away for over 10 s, a clock that is ahead by under 15 minutes is believed. After a
longer outage the time is behind by that outage until the others return, or for an hour, after which any clock is believed.
