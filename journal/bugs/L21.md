# L21: the Rust check missed map keys, wrapped members of tuples and partly untagged enums

**How it showed.** These upgrades were accepted: a renumbered enum or a changed sign in a map's key; `(Option<Row>, Option<Seat>)` swapped; a new variant that took an untagged one's text; the reordered members of a struct that read a stored tuple.

**Cause.** A shape was made from a type's JSON Schema, which describes what a client may send. It has no keys, no order of members, and no names from the code.

**Fix.** A shape is now made from an outline (`crates/epochwright/src/stored/outline.rs`). That describes the standard containers itself, also behind an alias, and `#[value]` adds a note on every member and variant: its name in the code, the stored names that it reads, its place, its default and its own outline. The macro gets those from serde's own parser. Notes exist only while a shape is made, so neither the OpenAPI document nor the version changes.

The check also used to refuse every upgrade that stored a map with tuples or records as keys, because a library could not track such a key. Those maps are now compared like any other.

**Test.** `a_map_whose_keys_are_not_text_is_compared_like_any_other`, `an_enum_keeps_its_numbers_wherever_it_is`, `wrapped_types_and_members_that_read_a_list_keep_their_places` and `a_stored_name_stays_with_its_variant_or_member`, in `testing/apps/chains/tests/upgrades.rs`.

**Cost.** Every record and enum now has a shape, of about 20 to 40 bytes for each member or variant, in each cut that announces a checkpoint. The format is unchanged.

**Limits.** Shapes of commit 40d9e87 lack these parts, so those are compared from the second upgrade on. Starting an unchanged application on this release records them. [L24](L24.md) says which types stay hidden. Those shapes take each stored name for the name in the code. So a member that is renamed to what another one is called in the code is refused until that start.

**Attacked.** An independent check ran 30 harmless changes: renames, aliases, new members and variants, wider numbers, and generic, recursive and flattened types. Three were refused: the case in [L22](L22.md)'s cost, and twice a tuple or a map in which a widened generic type takes its neighbour's old name, as from `(G<u8>, G<u16>)` to `(G<u16>, G<u32>)`. Those need two upgrades. It also found four misreads that were still accepted, and are now refused: an enum renumbered in a flattened map; an entry of such a map passing to a new member; a `u128` read as its bytes; and in Python a `datetime` read as text by `Any`. The tests are `the_entries_of_a_flattened_map_keep_their_meaning`, `a_wide_integer_does_not_turn_into_its_bytes` and a case in `python/tests/test_upgraded_values.py`.
