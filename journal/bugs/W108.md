# W108: a purge missed the action that an `undo` had started

**Found.** By a review of the fix for [W99](W99.md).

**Seen.** An order was deleted while its charge ran, and `purge` waited for that. The charge's `undo` then started a refund, which did not end. `purge` exited with 0, although the refund held the order's key.

**Cause.** A purge waited only for the holders that it had first found.

**Fix.** It remembers each proven deletion, and counts later holders of that key too. It does not do so for an entity that merely does not exist, or one that has no state and keeps starting actions would fail every purge.

**Test.** `a_purge_sees_the_work_that_an_undo_starts_while_it_waits` runs real processes.

**Cost.** None beyond that of W99.
