# K14 and K20 in Rust: a client gets another value

**Found** in the project's own journal, as limits of [W23](W23.md) and of [declarations](../declarations.md).

**Seen.** A function returned `Some(None)`, and a typed client read `None`. A result that its own `try_from` refuses committed, and the client could not read it.

**Cause.** Results were read back and compared only for other functions.

**Fix.** A result aborts with `unreadable_result` if its JSON is exactly that of another value, or if a conversion refuses it. Refusing every difference would have broken types that hide a member from clients with `#[serde(skip)]`.

**Test.** `a_value_arrives_as_it_was_given_or_not_at_all` in `crates/epochwright/tests/random_values.rs` sends seeded values as arguments, results and replies, and through timers, jobs and actions.

**Cost.** A function that returned such a value now aborts.

**Events.** An event needs only `Serialize`, and had `null` for `Some(None)` too. It now panics, as one with a NaN does. But a patch leaves out a member that is `None`, so its `null` is clear, and serde makes the same calls for both kinds of type.
So `#[functions]` reads a `#[value]` back, and lets it pass if its JSON is not that of another value. Any other type passes as `json!(event)`.

**Long integers.** A `serde_json::Value` took a client's integer of over 64 bits as a float. The gateway now rejects one that would be rounded.
The tests of both are in `crates/epochwright/tests/silent_changes.rs`.

**Still open.** `json!` and a client's call by name write JSON with no declared type, so there `Some(None)` is `null`. An event does not say which variant of an untagged enum it was, nor whether its `null` was a `Some` of `()` or of a JSON null. An integer is not rejected if its parameter also has a `u128`, an `i128` or an `Integer`, or is no stored type.
