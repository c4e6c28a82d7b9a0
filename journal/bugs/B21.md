# B21: a value that had committed blocked every export and upgrade

**Seen.** A Python dataclass nested 999 deep was stored. Then `export` failed, and so did an upgrade that changed no type.

**Cause.** Readers of stored values were stricter than the writer. Here they had the same 1,000 frames as a function, and need more for each level. Reading them for other such gaps gave five more.

| what could commit | what it blocked | fix |
|---|---|---|
| Python: a value near the recursion limit, or a shallower one with a NaN or a key that is not text | export, upgrade | Readers get 16 times a function's limit. The export's second way of encoding is gone. |
| Python: over 1,050 levels, where the interpreter allows C code that many | an upgrade that changes the type | The writer and the comparison share `limits::STORED_DEPTH`. |
| Python: a timer's argument with over 128 levels, or an integer beyond a float's range | an upgrade that changes its function's parameters | The comparison parses JSON one level at a time. |
| Python: a `Raw` that cannot be decoded, such as a map with a map as a key | export | It is exported as base64. |
| Rust: a struct that writes a part and never reads it, such as `#[serde(tag)]` | every upgrade | A type that writes the same bytes again has lost nothing. That is now checked first. |
| Rust: a type that refuses to be written as text | export | It is exported in its stored form. |

A lower limit on writes would have been simpler, but would not have freed the values that are stored already.

**Left.** An upgrade that *changes* a Rust struct with a part that is never read is still refused as losing that part, and needs a conversion. Only Python 3.11 was tested.

**Tests.** `test_the_deepest_value_that_commits_is_exported_and_upgraded` finds the greatest depth that commits in a field, an `Any`, an entry and a timer, on a cluster. For Rust, `whatever_commits_is_exported_and_passes_an_upgrade_to_the_same_types`.
