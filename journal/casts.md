# Casts

**Problem.** `amount as u64` turns -5 into a huge number, and no setting of the compiler checks it ([K15](bugs/K15.md)). `#[functions]` checked casts, but left out those whose operand seemed to be "bits":
a hash or a random number. It guessed that from names and operators, in 603 lines. Each longer list let an amount wrap ([W104](bugs/W104.md), [W113](bugs/W113.md), [W124](bugs/W124.md), [W132](bugs/W132.md), [W142](bugs/W142.md)),
and each shorter one aborted a hash ([B50](bugs/B50.md), [B62](bugs/B62.md), [B66](bugs/B66.md)).

**Rule.** In a `#[functions]` block, every `as` aborts if an integer does not fit, and `epochwright::truncate` drops bits on purpose.

| option | |
|---|---|
| Follow bits through more forms | What we had. `random_discount` and `random_u64` look alike, so it cannot converge |
| Refuse each narrowing `as` when compiling | Not built. The macro has no types, and `list.len() as u32` is nearly always right |
| A method, `n.truncate()` | Not built. The standard library is about to give integers a method of that name |
| **Check all, and offer a function** | Built, in a quarter of the lines |

**Why it is sound.** The macro visits the whole block, with its inner items, and each `as` meets one of three ends.

- It gets the check, which looks at the real types when it runs. So aliases and associated types count, and so does a `char`.
- It is left alone because no integer can change: the target is a pointer, a function or a float, or the operand is a borrow, a closure, a new `Box` or a literal that the compiler checks.
- It is refused when compiling. That is so in constant code, which cannot call the check. And the macro counts the word `as` in each other macro's arguments, and refuses if it has not parsed them all.

**Cost.** `self.random() as u32` still compiles, and now nearly always aborts, with a message that names `truncate`. `&[LIMIT as u8]` is no longer `'static`. No example needed a change.

**Limits.** A macro sees only its own block. New projects deny clippy's three lints for lossy casts, which the block allows for itself, so `cargo clippy` finds the others.
A cast of a float still rounds and saturates, and one of an enum is left to clippy's `cast_enum_truncation`.
