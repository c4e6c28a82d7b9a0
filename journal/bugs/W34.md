# W34: the Rust client changed arguments on their way

**How it showed.** An independent check sent `Some(f64::INFINITY)` and `Some(None)`, and the function got `None`. An untagged `Refund(5)` arrived as `Paid(5)`. The calls committed.

**Cause.** The fix of [W23](W23.md) read arguments back only inside a function.

**Fix.** A client's typed reference reads them back too, and gives `Error::Usage` without sending anything if the function would get another value. The test kit panics. A call by name has no type to read with, so it is refused only for an infinity or a NaN.

**Test.** `a_client_does_not_send_what_json_would_change` and `neither_does_a_test`, in `crates/epochwright/tests/passed_values.rs`.

**Cost.** A client can no longer pass a value whose type drops a part on purpose, such as a skipped member that is not at its default. A call by name that has a `null` is encoded twice.

**Limits.** A call by name sends the JSON that serde writes, which has `null` for `Some(None)`. `serde_json::json!` turns a NaN into `null` before the client sees it.

**Attacked.** An independent check found that a call by name was refused if its type writes an infinity as text in JSON, and as a number otherwise. It now looks at the form for JSON (`a_client_sends_an_infinity_that_its_type_writes_as_text`). All three tests fail without their fix.
Another check reran the first case on a cluster, and all three values were refused. It also made 11 calls by name. A NaN or an infinity was refused under `flatten`, under a tag, in variants, in a map and in a list of unknown length. A `u128`, an address, raw JSON and the largest floats were accepted.
