# W132: a negative constant, and an amount behind `map_err`, wrapped in a cast

**Found** by a review of the fix for [W124](W124.md), on real processes.

**Seen.** `REFUND as u64` commits 18446744073709551611 if that constant is -5. So did `Ok(n).map_err(|e| e & 0xff).unwrap() as u64`.

**Cause.** The macro took `map_err` for a mapping of the value. And it leaves constants alone, since the compiler may have to evaluate them.

**Fix.** A method with `err` in its name maps nothing.

**Test.** `bits_on_another_path_do_not_turn_off_the_check_of_a_cast` in `crates/epochwright/tests/silent_changes.rs` failed with that cast.

**Cost.** None.

**Since then** [every cast is checked](../casts.md), also that of a constant. The test is `a_negative_constant_aborts_too`.
