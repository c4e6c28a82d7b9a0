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

**A second fix** came from reading what the first had left.

- A client's call by name sent `null` for `Some(None)`. It now gets `Error::Usage`, from the same code that checks events. That code moved to `epochwright-api`, and replaced the client's own check for a NaN.
- A `Some` of `()` or of a JSON null now counts like `Some(None)`.
- An event that is a `#[value]` is now read back unless its declaration proves the round trip. So a variant of an untagged enum that would be read as another is refused.
- Results had a hole that nobody had listed. Two untagged variants with the same members make the same calls of serde, so a refund reached a typed client as a charge. If a type hides no member, any difference now counts.
- A long integer beside a `u128` was not rejected. The gateway now reads the argument, and looks for the rounded number among its floats.

The tests are `a_null_that_stands_for_two_values_is_refused` in the client, and `a_variant_that_would_be_read_as_another_is_refused` and `only_the_long_integers_that_would_be_rounded_are_rejected` in `silent_changes.rs`.
A patch that a client sends by name must now be wrapped in `json!`. The time of reading an event back was not measured.

Reading back an `Option` or a `Box` of a `#[value]` too was tried and undone. A correct program no longer compiled if its event's type was inferred only later.

**A third fix** closed the two cases whose tests were expected to fail.

- One hidden member had turned off the comparison of the whole type. A declaration can now compare just the parts that it shows, so a variant beside a skipped member or a conversion is refused too.
- A long integer was rounded inside a type that is not a `#[value]`. The gateway now reads such an argument a second time, with a 1 in that place. If that stays an integer, the place is no float, and the call is rejected. That needs no declaration.

The tests are `such_a_variant_is_refused_beside_a_hidden_member_too` and `a_long_integer_is_rejected_in_a_type_that_declares_nothing_too`. Only an argument with such an integer is read again.
Reading also showed that a replay of cd38d0cb's log would have aborted a result which that release had committed. Such a replay now skips this check, as it does for events. No test shows that.

**Still open.** An untagged variant can be read as another inside an `Opaque`, a conversion's own members, a type that is not a `#[value]`, or an event that is not read back. The same holds beside a member that is written but not read.
The JSON is then exactly what the type's own `Serialize` wrote, so only a reader with that type's `Deserialize` is misled. Without a declaration, such a type and a correct one that hides a member look alike:
each makes the same calls of serde for two values that `==` tells apart. A check that refuses one refuses both. `such_a_variant_is_refused_in_a_type_that_declares_nothing_too` is expected to fail.

`json!` belongs to serde_json, and has made its `null` before the runtime gets the value.
