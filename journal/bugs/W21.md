# W21: A round integer became a float

**How it showed.** The argument 10^65, written out, was refused for an `int` parameter, and reached an untyped one as a float.

**Cause.** The canonical form wrote a number that ends in over 64 zeros with an exponent, which decoders take for a float.

**Fix.** It writes out up to 4,300 zeros. Beyond that a number is out of range for every type, and is rejected. So that a stored ID still
matches its repeat, the engine computes a call's fingerprint from the old form. Since a short number can now grow 600 times, a batch that
has grown by 64 MiB gets `retry` for its remaining lines.

**Test.** `a_round_integer_keeps_all_its_digits` and `the_numbers_of_a_small_batch_cannot_grow_without_limit` in the gateway, and the test
in `crates/engine/src/model/fingerprint.rs`.

**Cost.** `1e300` counts as 301 bytes towards a call's 1 MiB, and reaches an untyped Python parameter as an `int`, as `1e30` always did.
Stored fingerprints do not change.

**Attacked.** An independent check tried round numbers from 1e65 to 1e4301, and the largest float, as `int`, `float` and untyped Python parameters. Each kept its value or was rejected.
