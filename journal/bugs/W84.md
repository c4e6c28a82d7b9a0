# W84: an old confirmation vouched for a clock that had jumped since

**Found** by `five_hundred_more_seeds_keep_the_added_promises`, with seed 286, once [H23](H23.md) had changed that seed's course.

**Seen.** An operator confirmed the clock of the one machine that was left. Half a second later that clock jumped by 2.8 s, and the cluster's time followed it.

**Cause.** The jump made the time stand still again. But a confirmation counted for 30 s, so it ended that standstill too.

**Fix.** The control log forgets a confirmation once the time has moved in two cuts in a row. One would be too few, since workers cannot carry the time of a slow epoch on.

**Test.** `a_confirmation_ends_with_its_standstill` in `crates/cluster/src/time/tests.rs`.

**Cost.** A second standstill needs a second confirmation.
