# L4: Rust committed a value that could not be read back

**How it showed.** A call stored an `IpAddr` or a `u128` in a tagged enum, or a member with `skip_serializing_if` and no `default`. It committed, and every later read of the field aborted, so all that the field had held was lost. `Some(None)` was read back as `None`.

**Cause.** A write checked only that its bytes were MessagePack of a readable depth. Serde does not promise that a type reads what it writes.

**Fix.** Every write of a field or of a sorted map's entry decodes its bytes as the real type, and compares the two values: by all that serde sees of them, and by the type's `PartialEq` if it has one. A value with a NaN is compared by its `Debug` text in place of `PartialEq`. A difference aborts the call with `bad_field`. The check depends only on the value and the code, so a replay agrees.

**Test.** `crates/epochwright/tests/unreadable_values.rs` has the reported cases, and `tests/round_trips.rs` generates values of many types.

**Cost.** Each write also decodes the value and hashes it twice. In Larkspur's `invoke` benchmark (one run each, in the development profile, on a busy machine), `ticket.issue` went from 444 to 713 ns and `seat.purchase` from 913 to 1,097 ns. Writes of integers stayed within the noise. A value that is nested too deeply now aborts with `bad_field`, and not with `panic`. No format changes.

**Limits.** A hand-written type without `PartialEq` was compared only by what it shows to serde, until [L27](L27.md). `#[value]` always derives `PartialEq`.

**Attacked.** An independent check read the comparison for values that it would wrongly refuse or pass, and found none in Rust. In Python, a sorted map committed a `datetime` key whose time in UTC is outside the years 1 to 9999, and could not read it again. That now aborts with `bad_field`, which `test_bad_input_aborts_and_changes_nothing` tests.
