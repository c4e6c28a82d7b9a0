# B78: a generic model was refused although its parameters did not disagree

**Found** by a review of the fix for [W152](W152.md), on real processes. It was never released.

**Seen.** A call aborted if it passed a `Page[int]` for a `Page`, a `Page[Any]` or a `Page[int | None]`. So did one that passed or returned a generic helper's `Page[U]` for a `Page[Item]`. Each commits on fb3f8a36.

**Cause.** That fix let only a model without parameters arrive as another class.

**Fix.** `_generics.py` compares the parameters, at any depth. They agree if either side leaves one open, or if the declared one is a union that has the other. The members are then compared as for one class.
A model whose own class is in the declared union must still arrive as that class, and `Money[EUR]` is still refused for `Money[USD]`.

**Test.** `test_a_generic_model_arrives_unless_its_parameters_disagree` in `python/tests/test_pydantic_models.py` failed before the fix.

**Cost.** A function that declares a plain `Money` gets one without its parameter, and may pass that on as any.
