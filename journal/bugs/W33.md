# W33: `export` printed values in their binary form

**How it showed.** An independent check exported a field that had a map whose keys are not text, or an infinity. Its other parts then came out as they are stored: a `u128` as 16 bytes, an `IpAddr` as a variant, a Python `datetime` as numbers. The keys `None` and `"null"` became one.

**Cause.** A value that JSON could not express was written from its MessagePack.

**Fix.** It is now written from the form that it takes in JSON, and only those keys and numbers become text. If two keys would then be equal, every key of that map is written as its JSON text. A Python `Raw` that would break the line is printed as the value that it holds.

**Test.** The tests in `crates/epochwright/src/export.rs`, and `python/tests/test_export.py`.

**Cost.** None that we measured.

**Attacked.** An independent check wrote 18 Rust values in this way, with tags, flattened members, unusual keys and other crates' types. Each looked as it does in a result, or was valid JSON where a result has none. The two new tests in `export.rs` fail without the fix.
