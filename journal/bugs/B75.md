# B75: a sound upgrade is refused if a pending timer's dict becomes a model that reads all of it

**Found** by a review of the fix for [W140](W140.md), on real processes.

**Seen.** A timer had `{"net": 500, "tax": 95}` as a `dict[str, int]`. The upgrade was refused, since a part "would be lost", although the new Pydantic model read both. It did so through `extra="allow"`, `AliasChoices` or `populate_by_name`, or as the second model of a union.
Before that fix all four passed, and the timer got both numbers. Without a pending timer they still pass.

**Cause.** The new rule takes a record's members for all that it reads. Python's shapes have neither a model's extras nor its other names, and a union counts as its first model, as in [W149](W149.md).

**Fix.** From a `dict` to a model is now a change like any other, which [must be declared](../declared-changes.md). If a part seems to be lost, the refusal names it, and a second declaration that overrules this for just those two types.

**Test.** `test_a_pending_timers_dict_may_become_a_model_that_keeps_all_of_it`.

**Cost.** That upgrade takes two declarations. With one, a part that really is lost would have passed as well.
