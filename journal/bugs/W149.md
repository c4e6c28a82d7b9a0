# W149: after an upgrade, a Pydantic model in a union is read as another

**Found** by an independent check of the operator's tools, on real processes.

**Seen.** A stored model had a member of the type `Refund | Payment`, which held a `Payment`. The next version gave `Refund.reason` a default. The upgrade passed, and the value was then a `Refund`.
So it was when a union gained an alternative with the same members, when two models exchanged their `Literal` tags, and when the first of two `IntEnum`s gained the stored value. fb3f8a36 does the same.

**Cause.** The value is encoded again with all that it had, so only the shapes could tell. Python's shape merges a union's alternatives into one node, and records a tag only for msgspec's.

**Fix.** The shape of such a union now also lists its alternatives in order: their names, their members, which of those are required, and their tags and plain types. `model/shape/unions.rs` works out from that which class read a stored value, and refuses the upgrade if another surely would.
A class may still be renamed, and gain members. The shape's other parts are as they were, and two shapes that differ only in that one lacks the list count as the same. So an unchanged program passes from every release.

| option | |
|---|---|
| Describe such a union as Rust's untagged enums are described | Not built. That comparison takes the first variant that fits, while Pydantic takes the best one. It also refuses every renaming and reordering. |
| Refuse every change to a model in a union | Not built. It would also refuse the changes that the guide allows, such as a new member with a default. |
| Ask the new version's decoder for each value's class | Not built. It is exact for the new side, but the old side still needs a description. |
| **Refuse where the two descriptions prove a change** | Built. |

Random pairs of small unions were decoded by Pydantic 2.14, and compared with this rule. It refused none of the 5,520 values that kept their class or had it renamed, and 449 of the 722 that passed to another.
Those unions were made to overlap, with constraints, validators, flags and `dict`s among their alternatives.

**Test.** `test_a_value_in_a_union_is_not_read_as_another_class`.

**Cost.** A checkpoint's cut grows by about 100 bytes for each member of a model in such a union.

**Since then** that model of Pydantic is gone, which constraints and validators had got past. [Nothing may change in a union without tags](../declared-changes.md). The same test has those cases.
A renamed member under `extra="allow"`, and a `str` that becomes `Base64Bytes`, are now changes that must be declared.
