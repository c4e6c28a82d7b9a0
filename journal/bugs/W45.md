# W45: declared constraints were ignored

**Seen.** With `amount: PositiveInt`, a transfer of −500 committed. A `Decimal` argument could be "Infinity". The README's own `transfer` took a negative amount.

**Cause.** msgspec passes over every annotation but its own. In Rust, `schemars` takes `#[validate]` and `#[garde]`, and only copies them into the schema.

**Fix.** One walk over each type enforces it or refuses it. [The decision](../declarations.md) has the options and the cost.

**Tests.** `test_declared.py` and `test_pydantic_models.py` in `python/tests`, `crates/epochwright/tests/constraints.rs`, and those in `crates/macros/src/unenforced.rs`.

**Checked.** An independent check gave an allowed and a forbidden value of 95 types as a client's argument, a result, a field, a timer's argument, and in calls to another entity and to `self`.
They covered `Meta`, `annotated_types`, Pydantic, `attrs`, dataclasses, generics, aliases, unions and hints in strings. It also changed stored models in place. These broke, and are fixed:

| case | what happened | now |
|---|---|---|
| A `TypedDict` in a union, as in `Entry \| None` | Its members' constraints were skipped everywhere, since its values are of the class `dict`. | enforced |
| A result of `Annotated[Any, Gt(0)]` | The short cut for `Any` skipped it. | enforced |
| A constraint on a private method | ignored | enforced |
| A validator that changes a set's items or replaces `None`, in a call through `self` | Its result was dropped. | used |
| A new constraint on a sorted map's keys | The upgrade did not test the stored keys. | enforced |
| `Annotated[Final[int], ...]` | It could be assigned. | enforced |
| `Meta` after a validator | It ran first, so `" "` passed a least length and was then stripped. | refused |
| `Annotated[int, Meta(gt=0)] \| Literal[-1]` | msgspec merged the two, and rejected −1. | refused |
| A type parameter's default | ignored | refused |
| `FutureDate` and the like | They loaded, and every call failed, since they read the clock. | refused |
| A bare `Final`, and `-> NoReturn` | They were refused without need. | loaded |

In Rust, a type with `try_from` held as a client's argument, between entities, in a timer, in a map, and in fields that were changed in place.
Reading the macro showed that it missed `#[cfg_attr(.., validate(..))]`, which it now refuses too.
