# W104: bits nearby turned off the check of a cast

**Found** by an independent check on real processes.

**Seen.** With -5 for `n`, `(n * (1 << 20)) as u64` committed a number near 2 to the power of 64. So did a sum with a random bonus, and a plain `n as u64` before a later `let n = self.random()`.

**Cause.** The fix for [K15](K15.md) exempted a cast in doubt. Bits spread through all arithmetic and all methods, a name had bits throughout its method, and only eight macros were looked into.

**Fix.** In doubt a cast is now checked.

- Arithmetic keeps bits only with other bits or a constant. A difference and a remainder are numbers, and `<<` counts as a multiplication.
- Only methods that pass a value on, such as `unwrap` and `iter`, keep their receiver's bits.
- Variables follow Rust's scopes, and have what they were last given. Only in a loop does a later shift count.
- The arguments of every macro are checked, apart from those that only quote them.

A macro's arguments used to be split at every comma. So a cast after `collect::<BTreeMap<_, _>>()` in `json!` did not compile. They are now parsed, as `macros_keep_their_meaning` checks.

**Test.** `bits_nearby_do_not_turn_off_the_check_of_a_cast` in `crates/epochwright/tests/silent_changes.rs` has 14 such casts.

**Cost.** More casts that drop bits on purpose now abort until they are masked. A macro that gives `as` a meaning of its own no longer compiles in a `#[functions]` block.

**Limits.** The result of `>>` is still bits, as the guide says, even if it halves an amount. Branches got [a stricter rule](W113.md) later.
