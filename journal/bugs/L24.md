# L24: the Rust check missed some defaults, and all that was beside a type without a schema

**How it showed.** A changed default was accepted in a tuple struct or variant, in a member with `serde(skip)`, and where it was a large `u128`, an infinity or a map with tuple keys. In `Vec<(Plain, N)>` the enum `N` could be renumbered, because `Plain` had no `JsonSchema`.

**Cause.** As in [L21](L21.md). A schema has a default only if that is JSON, and a type has a schema only if all its parts have one.

**Fix.** `#[value]` notes every default in its stored form. The macros take the standard containers apart as they are written, so a part without a schema hides only itself.

**Test.** `every_kind_of_default_is_kept` and `an_enum_keeps_its_numbers_wherever_it_is`, in `crates/epochwright/tests/upgrades.rs`.

**Cost.** That of [L21](L21.md).

**Still open.** What is *inside* a type without `#[value]` is known only as far as its `JsonSchema` shows it. The same holds for an alias of a container with such a type in it. Its values are still compared with the stored bytes, but a renumbered enum in it goes unnoticed. `an_enum_inside_a_type_without_a_schema_keeps_its_numbers` is expected to fail. Refusing every upgrade that stores such a type would refuse most harmless ones. A deserializer that traces the type has not been built. It could learn stored names, but not this case: an enum with `serde(from = "u8")` asks it only for a `u8`.

**Attacked.** See [L21](L21.md).
