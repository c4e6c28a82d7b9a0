# L24: the Rust check missed some defaults, and all that was beside a type without a schema

**How it showed.** A changed default was accepted in a tuple struct or variant, in a member with `serde(skip)`, and where it was a large `u128`, an infinity or a map with tuple keys. In `Vec<(Plain, N)>` the enum `N` could be renumbered, because `Plain` had no `JsonSchema`.

**Cause.** As in [L21](L21.md). A schema has a default only if that is JSON, and a type has a schema only if all its parts have one.

**Fix.** `#[value]` notes every default in its stored form. The macros take the standard containers apart as they are written, so a part without a schema hides only itself.

**Test.** `every_kind_of_default_is_kept` and `an_enum_keeps_its_numbers_wherever_it_is`, in `testing/apps/chains/tests/upgrades.rs`.

**Cost.** That of [L21](L21.md).

**A second fix.** What was *inside* a type without `#[value]` was still known only from its `JsonSchema`, so an enum in it could be renumbered, or a default changed. Now such a type is observed when the application loads
(`crates/epochwright/src/stored/observe.rs`). It decodes made-up values: serde's errors name its variants and required members, what it writes again shows its defaults, and its `Debug` text names the variant behind a number.
The result is a second shape, which is compared like the first. A part that shows nothing is marked opaque, and a value that is stored there refuses the upgrade, unless that declares `same_types_as` or returns to an earlier version.
A `#[value]` enum with `into` is observed too if a variant has content, since the macro can number only the others.

A tracing deserializer was the other option. It sees nothing behind a tag or `flatten`, and an enum with `serde(from = "u8")` asks it only for a `u8`. Hashing the type's source would have refused every new member, and missed `cfg`.

The tests are the last ones in `upgrades.rs`, from `an_enum_inside_a_plain_type_keeps_its_numbers` on. The cost is a few dozen decodes for each member at load, and about 1,200 for a numbered enum, with panics silenced.
Such types now have shapes, so their cuts grow as in [L21](L21.md). An opaque part needs a declaration in every upgrade until its type is marked `#[value]`. [The guide](../../docs/guide/stored-data.md#what-the-check-compares) lists those.

**Limits.** Earlier builds observed nothing, so their types are compared from the second upgrade on. A `Debug` text that renames a numbered variant counts as renaming it.

**A third fix.** Observation missed the names of the types in a tuple, the default of a skipped member, and much of a type without `Debug`. Each now has a source of its own:

- The compiler names the type of each part that is written, so tuples and maps in a plain type are compared like those in a `#[value]`.
- Observation varies every stored member. So a member that `Debug` always prints alike is not stored, and its text is recorded (`stored/constants.rs`).
- `application!` hashes the source of each part that is customized, with options such as `rename`, `skip` or `from` (`crates/macros/src/definitions.rs`). The hash is compared only where observation is partial: without `Debug`, in an untagged enum that has a schema, and in the old type of a conversion that lacks `Serialize`.
- A `#[value]` is observed as a whole if it is generic, uses `serde(with)`, or has a plain type flattened, under its tag or as its `from`.

A changed text or hash may be harmless, so `same_types_as` overrides it. Refusing every type without `Debug` would have been simpler, but then a struct of two strings would need a declaration in every upgrade.

The tests are `a_plain_type_keeps_the_default_of_a_skipped_member` and those after it, and the one in `definitions.rs`. No format changes. Earlier builds ignore the new parts of a shape, and have recorded none, so these are compared from the second upgrade on.
Shapes grow by about 30 bytes for each named part. The macro parses the source of the application and of its dependencies from paths, which took about 2 s for 100,000 lines on a busy machine, with some optimization.

**What those fixes left open.**

- A type without `Debug` whose source the macro could not read, because it came from a registry or from another macro. Two such types can behave alike in every test from outside.
- A member that a hand-written `Debug` left out.
- A change in the same upgrade in which a type without `Debug` gained `#[value]`, or in which a `#[value]` became the old type of a conversion and lost `Serialize`.
- `Result<Row, Seat>` that became `Result<Seat, Row>`, since any member or variant may get a type of another name.

**The last fix.** Every stored type now [declares its shape](../declared-shapes.md), and observation, the `Debug` texts and the hashes of source are deleted. The first two cases no longer compile, and neither does an undeclared old type of a conversion.
The upgrade that marks a type is refused where a stored value depends on what the old shape lacks. Members and variants that exchange their types are refused, while a type may still be renamed.
The tests are in `testing/apps/chains/tests/declarations`. They replace those of the second and third fixes.

**Attacked.** See [L21](L21.md). For the second fix, 160 pairs of types were generated: nine changes inside up to three of 18 containers, with and without `#[value]` and `JsonSchema`.
That found the variants with content and a default under `flatten`, which are mended, and the untagged enum above. It refused harmless changes only inside untagged enums without a schema.

An independent check observed 67 types, alone and as a member: those of `chrono`, `time`, `jiff`, `uuid`, `url`, `rust_decimal`, `semver` and `bitflags`, validators, and recursive ones. None crashed, hung or printed, and the slowest took 0.5 s without optimization.
But a plain struct was opaque, so that every upgrade needed a declaration, if it required a `time::OffsetDateTime`, a `chrono::Weekday`, a currency code or a year. More values are tried now (`a_member_that_checks_its_value_hides_nothing`).
A struct that checks one member against another is still opaque. Flags had a name for each of their sums, and now have one for each bit (`plain_flags_keep_their_bits_and_have_a_short_shape`).
A default that reads the clock, or a random one in a skipped member, gives each process another shape. Nodes never compare shapes with each other, so at worst an upgrade is refused.
Five of the fix's tests were run on the code before it, and failed. On a busy machine the file of tests took 17 minutes of CPU time to compile, and 11 before the fix. It has moved to a package that is not optimized, where it takes about 1.5.

Another check attacked that last change (commit 2a8e3728) along with the third fix. It compared 78 pairs of types: 26 of the standard library, `chrono`, `time`, `jiff`, `uuid`, `url`, `rust_decimal`, `semver`, `bitflags`, `indexmap` and `smallvec`, each in a growing struct and in a growing enum, and recursive, skipped and swapped ones.
None needed a declaration under the second fix's rules. A draft of the third took some stored members for skipped ones, and refused seven harmless pairs. That is mended (`a_stored_member_is_not_taken_for_a_skipped_one`).

A later check read the recorded texts of 20 types. A struct that is skipped, or flattened with renamed optional members, could not gain a member without a declaration. That is mended (`a_struct_that_is_always_printed_alike_may_grow`, which failed before).
A skipped `Instant` or function pointer is printed differently in each process, so it needs a declaration in every upgrade. Some stored members are still recorded as constants, such as a renamed one that has only one value.
Comments, line breaks and a new plain member left a definition's hash as it was. A `//!` comment inside a function that it names changes the hash, and so does a comma before a `>`.
