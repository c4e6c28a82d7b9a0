# W113: three casts of a plain amount were not checked

**Found** by a review of the fix for [W104](W104.md), on real processes.

**Seen.** With -5 in `n`, each of these commits 18446744073709551611:

- `indexmap! { "credit" => n as u64 }`
- `changed |= seats.insert(n as u64)`
- a cast in an `else` branch, after the other branch has given its variable random bits

**Cause.** In `crates/macros/src/casts.rs`, an argument of a macro that is no expression is passed over, a bitwise operator exempts all that is below it, and branches share one record of which variables hold bits.

**Fix.** The macro's case had been fixed with the parsing of arguments. The others, and more of their kind, came from exemptions that spread by default. Now each holds only where it is shown to.

- A bitwise operator or a wrapping method exempts the casts that are its own operands, also through `*`, shifts, rotations and `from`. Another call, an index or a closure ends that.
- An operand is bits only if it is on every path. After a branch, a loop or a closure, a variable may hold what it held before or anything that it was given there. So no order of `break`, `?` and `return` matters.
- If only some paths give bits, a negative operand is checked. No random number is negative. What was lent to other code is treated so too.

| option for an operand that is bits on only some paths | |
|---|---|
| Exempt it | What we had. `-5` wrapped |
| Check it fully | Not built. `seed.unwrap_or(self.random()) as u32` would abort again, as in [B50](B50.md), and so would a hash that starts from a parameter and takes its bytes in a loop |
| Carry a flag beside each variable at run time | Not built. It is exact, but closures would have to capture the flags, which changes what compiles |
| **Check it if it is negative** | Built |

**Test.** `bits_on_another_path_do_not_turn_off_the_check_of_a_cast` in `crates/epochwright/tests/silent_changes.rs` got 19 casts, of which 17 were seen to wrap. A review then found [more](W124.md), and [some that wrongly aborted](B62.md). `a_hash_may_be_built_in_a_loop_and_from_negative_numbers` guards the other side.
The scripts of the review and of W104 pass on real processes.

**Cost.** A negative number must be masked in `hash ^ mix(n as u64)`, and in a loop that takes its bytes.

**Since then** [every cast is checked](../casts.md), which ended the rest: a large positive amount that another path would have made of bits. The test is `a_large_amount_that_may_have_been_random_aborts_too`.
