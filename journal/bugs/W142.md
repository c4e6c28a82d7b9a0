# W142: more casts of a plain amount wrap in a `#[functions]` block

**Found** by an independent check of the operator's tools, on real processes.

**Seen.** With -5, these casts to `u64` committed a wrapped number: of `random_discount(n)`, of `prices_by_hash[&k]`, of an item of `&a & &b` for two sets, and one in an `impl` or a `macro_rules!` inside the method.
A cast of `self.random_bonus` to `u32` cut off a large positive amount.

**Cause.** The macro sees only syntax. It takes a function for a source of bits if `random`, `hash` or `digest` is any word of its name, and an element for what its collection's name says. It enters no items but plain functions.

**Fix.** By its name, `random_discount` cannot be told from `random_u64`. So names no longer count: [every cast is checked](../casts.md), and one in a `macro_rules!` is refused.

**Test.** `a_negative_amount_aborts_whatever_its_table_is_called` and `no_name_or_operator_or_inner_item_turns_off_the_check_of_a_cast` in `crates/epochwright/tests/silent_changes.rs`.

**Cost.** A cast that drops bits on purpose must become a `truncate`.
