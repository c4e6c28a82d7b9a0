# W131: a purge misses the timer that an `undo` sets

**Found.** By a review of the fix for [W108](W108.md).

**Seen.** An order was deleted while its charge ran. The `undo` wrote no field, and only set a timer for a later refund. `purge` exited with 0, and `export --timers` still showed the order's key.

**Cause.** A purge follows a key only to jobs and actions.

**Still open.** No fix was tried. The state cannot tell such an entity from one that never had a field and keeps timers, which is common. Counting all of those would fail every purge of such an application.
Counting only the keys that the purge has already waited for would cover this case, but not an `undo` that ran earlier. `a_purge_sees_the_timer_that_an_undo_sets_while_it_waits` is expected to fail.
