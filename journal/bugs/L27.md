# L27: a Rust type without `PartialEq` committed a value that read back as another

**How it showed.** A struct derived `Debug` and serde's traits, but not `PartialEq`. It committed a member that serde skips, and the next read had the default. The second of two untagged variants of one type came back as the first.
So did the second of two variants with one stored name or number.

**Cause.** The check of [L4](L4.md) compared such a value only by what it shows to serde, and that is the same for both.

**Fix.** Without `PartialEq`, the two values are compared by their `Debug` text, as those with a NaN already were. That also holds for what one function passes to another.

**Test.** `a_type_without_partial_eq_is_compared_by_its_text`, in `crates/epochwright/tests/unreadable_values.rs`.

**Cost.** Such a value is printed twice for each write. A call now aborts with `bad_field` if it fills a skipped member of such a type, such as a cache, as it always did for a `#[value]`. So a log that has such a call cannot be replayed by this build.

**Limits.** A type with neither trait is still compared only by what it shows to serde. `a_type_that_shows_nothing_else_keeps_a_skipped_member` is expected to fail. Requiring one of the traits would stop applications from compiling that lose nothing.

**Attacked.** The bug was found by writing 30 odd values, those of own types with and without `#[value]`. No independent check has tried the fix.
