# B62: casts of bits that the changelog exempts aborted

**Found** by a review of the fix for [W113](W113.md), on real processes. It was never released.

**Seen.** Eight casts of hashes aborted, such as `self.seed ^= n; self.seed as u64` for a negative `n`, and `hash_value as u32`.

**Cause.** A field, a variable without a first value and an arm that returns each counted as a path with a number. Names had to match more closely than the documents said, and a `match` did not pass bits to its pattern.

**Fix.** A field keeps its bits until a method of its owner is called. A path that gives no value does not count. `fxhash` and `hash64` are names of hashes, and `hash_value` may be one.

**Test.** `negative_bits_and_hashes_of_other_names_may_be_cut_off` in `crates/epochwright/tests/silent_changes.rs`.

**Cost.** A variable such as `hash_count` is checked only if it is negative.
