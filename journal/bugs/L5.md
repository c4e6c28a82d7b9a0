# L5: an upgrade that lost data was accepted

**How it showed.** These upgrades passed the check: a renamed member under `#[serde(tag)]` or `flatten`; a renamed member in a Python field that had a dict keyed by a `Value`; an `int` over 2^53 that became a `float`; a changed default under `omit_defaults`. The next write made the loss final.

**Cause.** The check looked at names and counts, and never at values. In Rust it relied on serde to report an unknown member, which serde does not do once it buffers a value. In Python it gave up silently on keys that were records. A member that is left out leaves no trace in the bytes at all.

**Fix.** One comparison, `crates/epochwright/src/stored/loss.rs`, serves both languages. It finds every stored part again in what the new type has read, with exactly the same value, and refuses whatever it cannot find. It also checks the old type of a conversion. For members that are left out, each version records its defaults in the schema history, as [L6](L6.md) describes, in both languages.

**Test.** `testing/apps/chains/tests/upgrades.rs`, from `a_part_of_a_tagged_enum_is_not_lost_either` on, and `python/tests/test_upgraded_values.py`, which also generates 3,000 pairs of types and compares each verdict with a model.

**Cost.** A value whose encoding changes is parsed twice more during the check. Some harmless changes now need a conversion, because they cannot be told from harmful ones: in Rust, an `alias` on a flattened member or on the tag of an internally tagged enum, and a new `skip_serializing_if` on a flattened member; in both languages, text that the new type writes in another way. A `#[value]` now shows the default of a member with `skip_serializing_if`, and the variants of an enum with `into`, in its JSON Schema, which changes the version of such an application.

**Limits.** The check compares types and bytes. It cannot see a change that is in neither: code that now takes the first number of a `(u32, u32)` for the seat, or a hand-written `Deserialize` that gives the same bytes another meaning. Those are changes of the application's logic, like reading dollars as cents. The guide asks for `#[value]` on stored types; for any other type, defaults and variants are known only as far as its `JsonSchema` shows them.
An independent check judged two more variations to be of that kind. An enum may become an `int` and later another enum, and a `NamedTuple` may pass through a `tuple`. Each step reads every value as what it was to the version before, which also stores plain numbers of its own.
And a conversion's body may change under its name. No stored byte is lost, and a refusal would keep a faulty conversion from being mended. The guide names both.

**Attacked.** An independent check tried to move a value without changing its bytes, and three ways passed: a variant of an untagged enum that was widened, narrowed or given an optional member; `(Row, Seat)` turned into `(Seat, Row)`; and in Python the renumbered tags of a union. Shapes now record which values each untagged variant takes, and the names of the types in tuples and tagged unions. It also found a new bug: a Python `datetime` whose time in UTC is outside the years 1 to 9999 blocked every upgrade. All four are fixed, with tests at the end of `upgrades.rs` and among the cases of `test_upgraded_values.py`.
