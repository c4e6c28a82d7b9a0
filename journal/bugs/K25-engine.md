# K25: a purge leaves a dropped type's timers and an action's arguments

**Found** in the guide's own list of what a purge does not reach.

**Seen.** `purge` succeeded while both were in the store.

**Cause.** A purge erased only a dropped type's fields and maps. And the reply to a runner's claim has the arguments, and is kept for two minutes.

**Fix.** It erases the type's timers too, which could only have failed. If the application has actions, it first waits for the IDs that expire within two minutes, and fails if the time stands still.
Leaving the arguments out of the reply would have added a read to every claim.

**Test.** `a_purge_erases_the_timers_of_a_dropped_type` in `testing/apps/chains/tests/upgrades.rs`. `test_a_purge_waits_for_the_reply_that_gave_a_runner_the_arguments` in `python/tests/test_actions.py` checks only that the wait begins.

**Cost.** With actions, a purge reads all entities once more, and takes up to two minutes longer. An erased timer gets no event on `failed_timers`.
