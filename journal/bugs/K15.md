# K15: an integer wrapped through `as`, and was committed

**Found** as a limit of [W42](W42.md).

**Seen.** `self.total += amount as u64` took -5 for 18,446,744,073,709,551,611.

**Cause.** No setting of the compiler checks a cast.

**Fix.** `#[functions]` checks each cast between integers in its block, also in closures and in `format!`, `json!`, `vec!` and assertions. One that changes the number panics, as an overflow does.

Some casts drop bits on purpose. So an operand is left alone if it is made of bits: a random number, a hash, or the result of a bitwise operator or a wrapping method, also through a variable of the same method.

A review found that any name with `finish` in it counted as a hash's, and that a closure over random numbers did not count. Names must now match whole, and closures and loops are followed.

The rule then became [stricter](W104.md), and now [has no exemptions](../casts.md).

| option | |
|---|---|
| Refuse narrowing casts when compiling | Not built. Nearly every program has a correct one, such as `list.len() as u32` |
| Check every cast | Not built. `self.random() as u8` would abort |
| **Check all but those of bits** | Built |

**Test.** `a_cast_that_changes_an_integer_aborts` and `a_cast_of_bits_still_drops_some`, in `crates/epochwright/tests/silent_changes.rs`.

**Cost.** One comparison for each such cast, which was not measured. A program that drops bits of another operand on purpose must mask them first.

**Still open.** A macro sees only its own block. So a cast in a helper outside it still wraps, and so does a crate whose checks you turn off by name. `a_cast_in_a_helper_aborts_too` is expected to fail. New projects have clippy refuse such a cast.

We tried both ways to let a macro see more, with Rust 1.95. An attribute on a whole crate and one on `mod helpers;` are each refused as unstable, and the second is given only those two words.
An attribute for each helper would protect only those who know of the problem. Nor can the built program be checked, since a cast between integers of one width leaves no instruction.
Reading the crate's files from the macro could refuse casts, but not check them, and without types it would refuse `list.len() as u64` too. What is left is to wrap the compiler, which a library cannot do.
