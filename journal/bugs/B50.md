# B50: casts of some random numbers and hashes aborted

**Found** by a review of the fix for [K15](K15.md). It was never released.

**Seen.** `seed.unwrap_or(self.random()) as u32` panicked, although the changelog exempts random numbers.

**Cause.** The macro did not follow `?`, `if`, `match` or a default, and knew a hash only by its function's name.

**Fix.** It follows those, and also goes by the name of a variable or a field. The rule stays a guess from syntax, so the guide and the changelog now say what it looks at.

A second review found that [W94](W94.md) had made `sum = !sum`, `!sum + 1` and `get_or_insert_with` abort too. Those are followed again.

**Test.** `a_cast_of_bits_still_drops_some` in `crates/epochwright/tests/silent_changes.rs`.

**Cost.** If any branch of its operand is made of bits, a cast is [checked only if it is negative](W113.md).
