# L6: an upgrade turned one member of an enum into another

**How it showed.** A Python upgrade inserted an `auto()` member in the middle of an enum. It was accepted, and a stored `PAID` was then read as `CANCELLED`.

**Cause.** An enum is stored as its value. The new version decodes those bytes without an error and encodes them alike, so no check of the new version alone can notice.

**Fix.** Each version describes the types of its fields: the names and values of enums, the order of positional members, and the defaults of members. The schema history of each checkpoint keeps that shape, also for dropped fields and for each conversion. An upgrade whose shape differs reads every stored value by both shapes, and is refused if one would mean something else (`crates/engine/src/model/shape.rs`). The same catches a sorted map's `int` key that becomes a `datetime`, and in Rust a renumbered or reordered enum whose names are not stored, and an `i128` that becomes a `u128`. Only data decides, so a member that is not stored may still move. Storing enums by name was the other option. It would have changed the format, and left positions and defaults unprotected.

**Test.** `python/tests/test_upgraded_values.py`: enums, flags, keys, unions and sorted maps, through a drop and through a conversion.

**Cost.** Each cut that announces a checkpoint grows by the shapes, which is about 40 bytes for each member of a record or an enum. The format is unchanged: a shape is recorded as a field that no application can have. Renaming a stored member of a numeric or untagged enum, or of a `NamedTuple`, now needs an alias or a conversion.

**Still open.** A checkpoint of an earlier release has no shapes, and nothing else knows the old types. So an upgrade straight from it is checked by its values alone. The first checkpoint of this release records them, so install the release with the application's types unchanged, and change those afterwards.
`testing/known-bugs/upgrade-without-shapes-misreads-an-enum.py` shows it.

**Attacked.** An independent check renumbered the tags of a Python union, and a stored `Paid` was read as `Cancelled`. That is now refused, as [L5](L5.md) describes.
