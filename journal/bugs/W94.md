# W94: a logical `!` turned off the check of a cast

**Found** by a review of the fix for [K15](K15.md).

**Seen.** A sum over `filter(|line| !line.refunded)` was -5, and `as u64` committed it as 18,446,744,073,709,551,611.

**Cause.** Every `!` counted as making bits, and a chain of methods gave bits if any of its closures did.

**Fix.** A `!` exempts only a cast of its own result. Only methods such as `map` and `fold` give what their closure returns. A comparison, what `&` or `|` join to one, and a count are never bits.

**Test.** `a_condition_does_not_turn_off_the_check_of_a_cast` in `crates/epochwright/tests/silent_changes.rs`.

**Cost.** None. A macro sees no types, so `a & b` of two plain booleans still counts as bits where it is itself part of the operand.
