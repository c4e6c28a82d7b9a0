# H44: a minority of machines waited for the others' clocks again after each crash

**How it showed.** `epochwright-sim run --poison` failed with seeds 1144 and 101050: commits did not resume. The cluster had been stopped, and came back on no more than half of its machines.
Its workers took no input for 10 s, and then a bad request killed them. That repeated without end.

**Cause.** Workers that have all just started [wait 10 s for absent machines](W9.md). The control log keeps the start of that wait, but set it again whenever a view had fewer machines than the last, as after each of those crashes.
The request killed in the first epoch with the right time, so no cut told the next workers that time. And views of 10 s are not short, so input was never [screened](../bad-input.md).

**Fix.** The wait starts again only when a view that had most of the machines loses one.

**Test.** `a_minority_that_keeps_failing_waits_only_once_for_absent_clocks` runs both seeds.

**Cost.** If most machines have been away for 10 s and then the remaining workers restart, they ask the coordinators and the store for the time at once. They already did so if no machine was lost on the way.
