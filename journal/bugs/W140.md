# W140: an upgrade passed although a pending timer then lost or misread its arguments

**Found** by an independent check of the operator's tools, on real processes.

**Seen.** A timer was set with the map `{"amount": 500}`. The next version took a record with `cents: int = 0` in its place. The upgrade passed, and the timer ran with 0. A positional record could lose its last member in the same way.
In Python, text also became other bytes, and a model's `Decimal` became a rounded `float`. fb3f8a36 does the same.

**Cause.** A field is decoded, encoded again, and compared with its bytes. Arguments are only decoded, and [compared by their shapes](L23.md). There a part counted as lost only if both types were records with names.

**Fix.** An upgrade is also refused if the old type read an entry or an item for which the new record has no place, unless that is null. The same check covers the arguments of jobs and actions, and actions' stored results. No shape has changed, so it holds from the first upgrade on.

**Test.** `a_pending_timer_loses_no_entry_of_a_map_that_becomes_a_struct` in `testing/apps/chains/tests/upgrades.rs`, and `test_a_pending_timer_loses_no_part_that_its_new_type_passes_over` on real processes. Both failed without the fix.

**Cost.** Those upgrades now have to wait for the timers, or keep the old function. So do [a few sound ones](B75.md).

**Since then** [a stored type may only gain members](../declared-changes.md), which ended the rest: one scalar that was read as another, such as `str` as `bytes`. The test is `test_a_pending_timers_text_does_not_turn_into_other_bytes`.
