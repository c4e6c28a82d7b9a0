# K14 and K20 in Rust: a client gets another value

**Found** in the project's own journal, as limits of [W23](W23.md) and of [declarations](../declarations.md).

**Seen.** A function returned `Some(None)`, and a typed client read `None`. A result that its own `try_from` refuses committed, and the client could not read it.

**Cause.** Results were read back and compared only for other functions.

**Fix.** A result aborts with `unreadable_result` if its JSON is exactly that of another value, or if a conversion refuses it. Refusing every difference would have broken types that hide a member from clients with `#[serde(skip)]`.

**Test.** `a_value_arrives_as_it_was_given_or_not_at_all` in `crates/epochwright/tests/random_values.rs` sends seeded values as arguments, results and replies, and through timers, jobs and actions.

**Cost.** A function that returned such a value now aborts.

**Still open.** An event needs only `Serialize`, so no type says how it is read, and `Some(None)` in it is `null`. The same goes for a call by name. A `serde_json::Value` still takes a client's integer of over 64 bits as a float.
