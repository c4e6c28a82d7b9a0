# W149: after an upgrade, a Pydantic model in a union is read as another

**Found** by an independent check of the operator's tools, on real processes.

**Seen.** A stored model had a member of the type `Refund | Payment`, which held a `Payment`. The next version gave `Refund.reason` a default. The upgrade passed, and the value was then a `Refund`.
So it was when a union gained an alternative with the same members, when two models exchanged their `Literal` tags, and when the first of two `IntEnum`s gained the stored value. fb3f8a36 does the same.

**Cause.** The value is encoded again with all that it had, so only the shapes could tell. Python's shape merges a union's alternatives into one node, and records a tag only for msgspec's.

**Fix.** None was built.

| option | |
|---|---|
| Describe such a union as Rust's untagged enums are described | That comparison takes the first variant that fits, while Pydantic takes the best one. It also changes what checkpoints record, and would help only from the second upgrade on. |
| Refuse every change to a model in a union | It would also refuse the changes that the guide allows, such as a new member with a default. |

**Test.** `test_a_model_in_a_union_is_not_read_as_another` is expected to fail.

**Cost.** None, since nothing has changed.

**Still open.** Give each model of a union a `Literal` tag, and never pass that to another.
