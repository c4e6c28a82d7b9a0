# W158: more upgrades pass that change a union's class or a conversion's member

**Found** by a review of the fixes for [W149](W149.md) and [W141](W141.md), on real processes. It was there before them.

**Seen.** A `Pay(amount=1.5)` was stored, and `Pay` became `Ref | Pay`, where `Ref` has `amount: float | None = None`. The upgrade passed, and the value was then a `Ref`. So it was with a `list[int]` or a nested model, but not with an `int`.
Two changes to a conversion's result passed too. In one, a model of a union lost the member that told it from another. In the other, an enum was reordered that shares a member's name with another enum of its union.

**Cause.** One alternative surely beats another only if each member has the same hint in both, or fits exactly. Only a `bool`, an `int`, a `str`, `None` and a `Literal` are known to fit exactly.
`check_results` does not call `check_classes`, and `check_names` passes over a name that two enums of a union share.

**Fix.** [Nothing may change in a union without tags](../declared-changes.md), nor may a type become one. That also holds for the type that a conversion makes.

**Test.** `test_a_value_in_a_union_is_not_read_as_another_class` in `python/tests/test_upgraded_unions.py`.

**Cost.** Harmless changes of such a union need a conversion too.
