# B14: `Integer` refused a number of over 309 digits

**How it showed.** In an independent check, Larkspur rejected a deposit of `1e309` with `bad_request`. The contract has it abort with `bad_amount`.

**Cause.** `serde_json` reads a long integer as a float, and fails if that overflows, before `Integer` sees it.

**Fix.** `Integer` asks `serde_json` for the number's text, as its `RawValue` does.

**Test.** `people_and_programs_can_call_a_cluster` in `examples/larkspur/tests/cluster/clients.rs`, and the tests in `crates/epochwright/src/integer.rs`.

**Cost.** It relies on a name that `serde_json` does not document. Those tests fail if it changes.

**Limits.** Inside a tagged or untagged enum, or under `flatten`, serde reads the number before `Integer` can, and such a call is still rejected. So is one of over 4,300 digits in Python, which is that language's limit. A `serde_json::Value` holds a long integer as a float.

**Attacked.** An independent check sent a cluster numbers of up to 5,000 digits, fractions, text and deep lists, and compared the replies with those of 40d9e87. It found that an object with that undocumented name as its key passed for the number in it. That is now refused.
