# W108: a purge missed the action that an `undo` had started

**Found.** By a review of the fix for [W99](W99.md).

**Seen.** An order was deleted while its charge ran, and `purge` waited for that. The charge's `undo` then started a refund, which did not end. `purge` exited with 0, although the refund held the order's key.

**Cause.** A purge waited only for the holders that it had first found.

**Fix.** It remembers each proven deletion, and counts later holders of that key too. It does not do so for an entity that merely does not exist, or one that has no state and keeps starting actions would fail every purge.

**Test.** `a_purge_sees_the_work_that_an_undo_starts_while_it_waits` runs real processes.

**Cost.** None beyond that of W99.

## Work that began before the purge, and long keys

**Seen.** Three cases were left. A job that an `undo` had started before the purge looked like that of an entity without state, which was let pass. A refund's own continuation could hand the key on again, unseen.
And a lane keeps only the hash of a key of over 4 KiB, so the timer with that key was not found.

**Fix.** Any work of an entity that does not exist now counts, jobs too. A key is followed to later holders whenever a first holder may yet call its entity. Keys are compared in the form in which a lane keeps them.
The only exception is a type without fields, whose entities never exist. Their keys are followed only after a proven deletion.

**Test.** `a_purge_names_the_job_that_an_undo_has_started_before_it` runs real processes. `a_key_is_followed_to_the_work_that_a_continuation_may_have_started` and `a_lane_holds_a_key_that_is_too_long_for_its_map` are beside the code.

**Cost.** A purge fails while a long job runs that an entity without state has started. So it does while an entity that has fields, but has written none, always has an action with a continuation under way.
