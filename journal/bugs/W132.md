# W132: a negative constant, and an amount behind `map_err`, wrapped in a cast

**Found** by a review of the fix for [W124](W124.md), on real processes.

**Seen.** `REFUND as u64` commits 18446744073709551611 if that constant is -5. So did `Ok(n).map_err(|e| e & 0xff).unwrap() as u64`.

**Cause.** The macro took `map_err` for a mapping of the value. And it leaves constants alone, since the compiler may have to evaluate them.

**Fix.** A method with `err` in its name maps nothing.

**Test.** `bits_on_another_path_do_not_turn_off_the_check_of_a_cast` in `crates/epochwright/tests/silent_changes.rs` failed with that cast.

**Cost.** None.

**Still open.** A constant is not checked, nor an operand that is a constant on one path and bits on the other. We did not build a check. A call in its place would stop `&[LIMIT as u8]` from being `'static`, and `u64::MAX as u32` is meant to drop bits.
`a_negative_constant_aborts_too` is expected to fail.
