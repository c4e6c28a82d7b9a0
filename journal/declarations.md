# What an application declares is enforced, or refused

## The problem

With `amount: PositiveInt`, a transfer of −500 committed ([W45](bugs/W45.md)). An override of an internal function was public ([V12](bugs/V12.md)), and a method named
`cancel` took the place of the timers' own ([W47](bugs/W47.md)). The cause was the same each time: the runtime acted on what it knew, and passed over the rest in silence.
msgspec checks a value's structure and its own `Meta`, and ignores every other annotation. In Rust, `schemars` accepts `#[validate]` only to describe it.

## Options

Only the last was built. The others were ruled out by argument.

| option | verdict |
|---|---|
| Add the common constraints, and ignore the rest. | The next library's annotation is the same bug. |
| Refuse everything but `Meta`. | Sound and small, but Pydantic is how most Python programmers write a constraint. |
| Let Pydantic decode everything. | Stored values are in msgspec's encoding, and every application would need Pydantic. |
| **Walk each type once, with a closed list of what may appear.** | Chosen. The walk builds a check for what msgspec leaves out, hands models to Pydantic, and refuses all else. |

One walk (`python/epochwright/_declared.py`) serves arguments, results, fields, sorted maps, timers and upgrades, so they cannot disagree. A type without constraints gets no check.
A model is stored in Pydantic's JSON form and validated whenever it is decoded, so whatever would not survive that form is refused.

Rust needs no such walk, since `NonZeroU64` or `#[serde(try_from)]` is checked by decoding. `#[value]` only has to refuse the attributes that look like checks and are not.

## What it costs

CPU time in µs for a function that adds to one field, called 500 times in a loop in the test kit. Each figure is the best of 15 loops, and the three runs took turns.
The native half was a debug build, and the machine was busy, most of all in the third run.

| call | hint | before | after |
|---|---|--:|--:|
| to another entity | `int` | 11.4, 10.7, 13.8 | 9.7, 9.3, 14.3 |
| | with `Meta(gt=0)` | 9.0, 13.9, 9.5 | 9.5, 9.0, 9.9 |
| | `PositiveInt` | 11.2, 13.8, 10.8 | 11.6, 11.3, 11.8 |
| through `self` | `int` | 1.6, 1.4, 2.6 | 0.8, 0.9, 2.3 |
| | with `Meta(gt=0)` | 1.6, 1.3, 2.6 | 10.3, 10.5, 16.0 |
| | `PositiveInt` | 1.4, 1.3, 2.2 | 10.8, 11.1, 18.3 |

A plain call shows no cost above the noise. `PositiveInt` takes about 2 µs more than `Meta`. A constrained call through `self` now costs as much as one to another entity,
because it binds, encodes and decodes its arguments. The cost of models, and that on a whole cluster, were not measured.

## What an independent check found

It tried 95 types in six places each, and 51 small applications. [W45](bugs/W45.md), [W46](bugs/W46.md) and [W47](bugs/W47.md) list the breaks.
The closed list held: no unknown annotation was let through. The breaks were where two known things met, such as a `TypedDict` in a union, and on paths that send nothing.

One wrong guess: the first version left private methods alone, since their hints may name anything. But `def _debit(self, amount: Cents)` is just where people put a constraint.
Checking all their hints would refuse working programs, and would validate a record that a helper is halfway through changing. So a private method's hint is enforced
if it has an annotation of its own and could be an argument's.

The check also ran 14 files of cd38d0cb's Python tests, unchanged, among them the one that runs that commit's guides. Of 215 tests, 196 passed. The other 19 met four deliberate changes:
`self.delete()` in a type with its own `delete` (12), a `Decimal` that is not finite (3), a default that does not fit its type (3), and a result that its own class refuses (1).

## What is left

The [guide](../docs/guide/python.md#constraints-and-validators) lists the hints that are not checked. None of them lets a client's value in, or a forbidden value be stored.
`Box[int]` is taken at its word, even if the bound of its parameter is narrower. In Rust, a type that derives `JsonSchema` without `#[value]` is never seen by the macro,
and a function may return to a client a value that `try_from` would refuse, if it can make one.
