# W123: a purge missed the action that followed an `undo`'s action

**Found.** By an independent check of the operator's tools.

**Seen.** An `undo` had started a refund for a deleted order, and `purge` waited for that. The refund's `failed` then started a transfer, and `purge` exited with 0.

**Cause.** The deleted order awaited the refund, so its deletion was not proven, and only proven ones were followed to later holders.

**Fix.** A key is followed to later holders whenever a first holder may yet call its entity, whether or not the deletion is proven. It is the same rule as for [W108](W108.md#work-that-began-before-the-purge-and-long-keys).

**Test.** `a_key_is_followed_to_the_work_that_a_continuation_may_have_started` in `crates/engine/src/held_keys.rs`. No test runs this case on real processes.

**Cost.** A purge fails while an entity that has fields, but has written none, always has an action with a continuation under way.
