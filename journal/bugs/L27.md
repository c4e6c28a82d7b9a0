# L27: a Rust type without `PartialEq` committed a value that read back as another

**How it showed.** A struct derived `Debug` and serde's traits, but not `PartialEq`. It committed a member that serde skips, and the next read had the default. The second of two untagged variants of one type came back as the first.
So did the second of two variants with one stored name or number.

**Cause.** The check of [L4](L4.md) compared such a value only by what it shows to serde, and that is the same for both.

**Fix.** Without `PartialEq`, the two values are compared by their `Debug` text, as those with a NaN already were. That also holds for what one function passes to another.
The order of the text's parts does not count, nor does the content of a `OnceLock`.

**Test.** `a_type_without_partial_eq_is_compared_by_its_text`, in `crates/epochwright/tests/unreadable_values.rs`.

**Cost.** Such a value is printed twice for each write, which took about 0.2 µs for a record of three members. A call now aborts with `bad_field` if it fills a skipped member of such a type, such as a cache, as it always did for a `#[value]`. So a log that has such a call cannot be replayed by this build.

**What that left open.** A type with neither trait was still compared only by what it showed to serde, and a member that a hand-written `Debug` left out was not seen.
A text that showed an address, a capacity or the time made a correct call abort. And in a large value, an earlier read that filled a `OnceLock` made a write abort on that worker only.

**The last fix.** Every stored type now [declares its shape](../declared-shapes.md), and nothing reads a `Debug` text. A `#[value]` is compared member by member, the skipped ones included, and cannot hold a cell.
Any other type needs `Opaque`, which requires `PartialEq`. A large value with an undeclared part is decoded for each call, so that no call sees what another left in a cell.
The tests are the last three in `unreadable_values.rs`, which replace the others named here, and `round_trips.rs`.

**Attacked.** The bug was found by writing 30 odd values, those of own types with and without `#[value]`. An independent check wrote nine kinds of value 30 times each, with this build and with commit d99d4fe.
NaN, `-0.0`, a heap and times commit as before. A skipped `Instant` now aborts every call. It found two ways in which a correct call could commit on one worker and abort in a replay:

- A `HashMap` that is stored sorted is printed in the order of its hashes. With two entries, half of the calls aborted.
- A large value is shared between calls, so a skipped `OnceLock` that one call had filled made a later write abort.

Both are mended. `the_order_of_hashes_in_a_text_does_not_count` and `a_lazy_cell_in_a_text_does_not_count` failed before that. Only that check has tried its own changes.
