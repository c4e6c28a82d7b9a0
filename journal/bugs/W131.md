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

That proof ended with the job or action. So a purge that started after the `undo` had run missed the timer.

## Marks

**Fix.** We then built the second option, and deleted the third. When an `undo` leaves its deleted entity without a field, that entity's timers and awaited IDs are marked, and a purge waits for marked timers.
A timer's mark is the prefix that a continuation's arguments have. So its run passes the same place and marks what it leaves in turn, and the mark ends with the last timer. A mark of the entity's own would have kept the key for ever.

**Test.** `a_purge_sees_the_timer_that_an_undo_has_set_before_it` was expected to fail before. `the_marked_timers_of_a_deleted_entity_run_once_with_their_arguments` runs a chain of them. No test purges after such a chain.

**Cost.** If the application has actions, a purge reads all entities once more.

**Limits.** The timers that an `undo` has set under an earlier release have no mark. An earlier release cannot run one that has.
