# W124: a negative amount still wrapped beside bits

**Found** by a review of the fix for [W113](W113.md), on real processes.

**Seen.** `if late { -FEE } else { n >> 1 }` was cast to a number near 2 to the power of 64. So were six others.

**Cause.** The macro overlooked a negative constant, a closure's `return`, a `break` with a value, a divisor and a minus. It took a macro's named argument for an assignment, and let a mask exempt the terms of a sum.

**Fix.** Each of those now gives a number, on its path.

**Test.** The last seven cases of `bits_on_another_path_do_not_turn_off_the_check_of_a_cast` in `crates/epochwright/tests/silent_changes.rs`.

**Cost.** A negative `n` must be masked in `(n as u64 + 1) & mask`. The rule is still a guess from syntax, with [the limits](W113.md) that it had.
