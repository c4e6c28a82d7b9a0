# L5: an upgrade that lost data was accepted

**How it showed.** These upgrades passed the check: a renamed member under `#[serde(tag)]` or `flatten`; a renamed member in a Python field that had a dict keyed by a `Value`; an `int` over 2^53 that became a `float`; a changed default under `omit_defaults`. The next write made the loss final.

**Cause.** The check looked at names and counts, and never at values. In Rust it relied on serde to report an unknown member, which serde does not do once it buffers a value. In Python it gave up silently on keys that were records. A member that is left out leaves no trace in the bytes at all.

**Fix.** One comparison, `crates/epochwright/src/stored/loss.rs`, serves both languages. It finds every stored part again in what the new type has read, with exactly the same value, and refuses whatever it cannot find. It also checks the old type of a conversion. For members that are left out, each version records its defaults in the schema history, as [L6](L6.md) describes, in both languages.

**Test.** `crates/epochwright/tests/upgrades.rs`, from `a_part_of_a_tagged_enum_is_not_lost_either` on, and `python/tests/test_upgraded_values.py`, which also generates 3,000 pairs of types and compares each verdict with a model.

**Cost.** A value whose encoding changes is parsed twice more during the check. Some harmless changes now need a conversion, because they cannot be told from harmful ones: in Rust, an `alias` on a flattened member or on the tag of an internally tagged enum, and a new `skip_serializing_if` on a flattened member; in both languages, text that the new type writes in another way. A `#[value]` now shows the default of a member with `skip_serializing_if` in its JSON Schema, which changes the version of such an application.

**Still open.** Rust's check cannot see a change that leaves both the bytes and serde's names as they were: reordered members of a tuple struct, or an enum that is stored untagged or as a number and is renumbered. It knows the defaults of a hand-derived type only as far as its `JsonSchema` shows them.
