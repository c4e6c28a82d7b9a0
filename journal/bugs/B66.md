# B66: more casts of hashes and random numbers aborted

**Found** by a review of the fix for [B62](B62.md), on real processes.

**Seen.** Eight casts that commit under fb3f8a36 aborted, such as `hash_code as usize % 16` for a negative `i32`. The documents exempted any name with `hash` in it.

**Cause.** The macro sees only syntax, and follows bits through the forms that it knows. In doubt it checks, since an abort is noticed and a wrapped amount is not.

**Fix.** It now follows `hash_code`, `from`, `unsigned_abs` and the patterns `Some` and `Ok`. Through a pattern a negative number still aborts, since it may come from a table such as `prices_by_hash`.

**Test.** `negative_bits_and_hashes_of_other_names_may_be_cut_off` in `crates/epochwright/tests/silent_changes.rs` got four casts, which all aborted without the fix.

**Cost.** None.

**Since then** the macro [follows no bits at all](../casts.md), because no list of forms could be complete. `truncate` drops bits wherever they come from, as `a_random_number_may_be_cut_off_after_it_was_in_a_collection` checks.
