# L6: an upgrade turned one member of an enum into another

**How it showed.** A Python upgrade inserted an `auto()` member in the middle of an enum. It was accepted, and a stored `PAID` was then read as `CANCELLED`.

**Cause.** An enum is stored as its value. The new version decodes those bytes without an error and encodes them alike, so no check of the new version alone can notice.

**Fix.** Each version describes the types of its fields: the names and values of enums, the order of positional members, and the defaults of members. The schema history of each checkpoint keeps that shape, also for dropped fields and for each conversion. An upgrade whose shape differs reads every stored value by both shapes, and is refused if one would mean something else (`crates/engine/src/model/shape.rs`). The same catches a sorted map's `int` key that becomes a `datetime`, and in Rust a renumbered or reordered enum whose names are not stored, and an `i128` that becomes a `u128`. Only data decides, so a member that is not stored may still move. Storing enums by name was the other option. It would have changed the format, and left positions and defaults unprotected.

**Test.** `python/tests/test_upgraded_values.py`: enums, flags, keys, unions and sorted maps, through a drop and through a conversion.

**Cost.** Each cut that announces a checkpoint grows by the shapes, which is about 40 bytes for each member of a record or an enum. The format is unchanged: a shape is recorded as a field that no application can have. Renaming a stored member of a numeric or untagged enum, or of a `NamedTuple`, now needs an alias or a conversion.

**A second fix.** A checkpoint of commit 3d6868b has no shapes, and nothing else knows the old types, so an upgrade straight from it was checked by its values alone. Now every field records a shape, if only the empty one.
Where there is none, a value is refused by name if the new type adds to its meaning: an enum that is not stored by name, positions, a default that stands in for a member, a tag, a sign, or a key that may be a time.
Unchanged code is exempt. Python recognizes it by also working out its hash as that commit did. Changed code can declare `same_types_as` for that one version.
The tests are `test_a_checkpoint_without_shapes_is_not_misread` and `a_checkpoint_without_shapes_is_taken_over_only_where_it_needs_none`.
It costs about 20 bytes for each plain field in a cut that announces a checkpoint, and that declaration for some harmless upgrades from the old commit.

**A third fix.** Binaries of commits 3d6868b and 40d9e87 stored 16 kinds of Rust value in fields, sorted maps and timers, and this build took over their folders and backups. Nothing was lost or misread.
But unchanged code from 3d6868b was refused if it had a member with `skip_serializing_if` or an enum with `into`, since those had changed its version ([L5](L5.md)). Rust now also works out the hash as that commit did.
The test is `unchanged_code_is_recognized_by_the_version_that_it_had_before`. Such an application still needs a clean stop, as the changelog says.

**Limits.** A declaration is believed. Without the old shape, nothing shows that a member which was never stored, because it had its default, has been removed from its record.

**Attacked.** An independent check renumbered the tags of a Python union, and a stored `Paid` was read as `Cancelled`. That is now refused, as [L5](L5.md) describes.
A second check took checkpoints with sorted maps from commit 40d9e87 and from this build. A renumbered enum and a key that became a time were refused. Unchanged code, a new member with a default, and a conversion went through, and read right.
It also ran the hash of commit 3d6868b on Larkspur and on an application with several files, and got the one by which unchanged code is recognized.
