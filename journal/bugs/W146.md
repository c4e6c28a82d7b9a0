# W146: the Rust client's repeat got `id_reused` if an argument was a `HashSet`

**Found** by an independent check of the clients, on real processes. Commit fb3f8a36 has the same code.

**Seen.** A program made a call with a set and an ID of its own. Run again, it got `id_reused` in six of six tries, which advises a new ID for a call that has committed.

**Cause.** A `HashSet` has another order in every instance, and JSON makes a list of it. This is [W8](W8.md), in Rust.

**Fix.** Typed calls and calls by name write their arguments through `SortedSets`, which sorts each such set by its items' JSON, at any depth. It knows a set by its type's name, as the check of ordered maps does.
A set with a fixed hasher stays as it is, so that a call which an earlier release has stored can still be repeated.

**Test.** `a_hash_set_is_sent_in_sorted_order` in `crates/epochwright/tests/sent_sets.rs`, and `only_sets_of_a_random_order_are_sorted`.

**Cost.** A text for each item of such a set.

**Limits.** A set that the program has already made a list, as with `json!`, cannot be recognized. Nor can a type that writes its set item by item.
