# W142: more casts of a plain amount wrap in a `#[functions]` block

**Found** by an independent check of the operator's tools, on real processes.

**Seen.** With -5, these casts to `u64` committed a wrapped number: of `random_discount(n)`, of `prices_by_hash[&k]`, of an item of `&a & &b` for two sets, and one in an `impl` or a `macro_rules!` inside the method.
A cast of `self.random_bonus` to `u32` cut off a large positive amount.

**Cause.** The macro sees only syntax. It takes a function for a source of bits if `random`, `hash` or `digest` is any word of its name, and an element for what its collection's name says. It enters no items but plain functions.

**Fix.** None was built. By its name, `random_discount` cannot be told from `random_u64`, nor `prices_by_hash[0]` from `digest[0]`. Checking those would abort casts that commit under fb3f8a36, as earlier rules did in [B62](B62.md) and [B66](B66.md).
The guide said that only a name's last word counts, and now says what the macro does. That is no fix.

**Test.** `a_negative_amount_aborts_whatever_its_table_is_called` in `crates/epochwright/tests/silent_changes.rs` is expected to fail.

**Cost.** None, since nothing has changed.

**Still open.** Convert an amount with `try_from`.
