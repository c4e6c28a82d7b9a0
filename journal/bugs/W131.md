# W131: a purge misses the timer that an `undo` sets

**Found.** By a review of the fix for [W108](W108.md).

**Seen.** An order was deleted while its charge ran. The `undo` wrote no field, and only set a timer for a later refund. `purge` exited with 0, and `export --timers` still showed the order's key.

**Cause.** A purge follows a key only to jobs and actions.

**Options.** The state cannot tell such an entity from one that never had a field and keeps timers, which is common. We built the third, and worked out the others on paper.

1. *Count the timers of every entity that does not exist.* Every purge of such an application would fail. Nor can that be limited to the types that have an `undo`, since a function names it only when it runs.
2. *Mark the timers that an `undo` sets.* That changes the stored format, and what old logs replay to.
3. *Count the timers of the entities whose deletion the purge has seen proven,* by a job or an action that they no longer await.

**Fix.** While such an entity does not exist, the purge waits for its timers as for a job. If one is due after that wait, the purge does all the rest, and then fails and names the type. It names no key, since that is what should be erased.

**Test.** `a_purge_sees_the_timer_that_an_undo_sets_while_it_waits` runs real processes, and was expected to fail before.

**Cost.** Each later look at a checkpoint also reads the types of those entities.

**Still open.** The proof ends with the job or action. So a purge that starts after the `undo` has run misses the timer, even if an earlier purge has named it, which that one's error says. `a_purge_sees_the_timer_that_an_undo_has_set_before_it` is expected to fail.
