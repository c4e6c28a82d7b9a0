# B75: a sound upgrade is refused if a pending timer's dict becomes a model that reads all of it

**Found** by a review of the fix for [W140](W140.md), on real processes.

**Seen.** A timer had `{"net": 500, "tax": 95}` as a `dict[str, int]`. The upgrade was refused, since a part "would be lost", although the new Pydantic model read both. It did so through `extra="allow"`, `AliasChoices` or `populate_by_name`, or as the second model of a union.
Before that fix all four passed, and the timer got both numbers. Without a pending timer they still pass.

**Cause.** The new rule takes a record's members for all that it reads. Python's shapes have neither a model's extras nor its other names, and a union counts as its first model, as in [W149](W149.md).

**Fix.** None was built. Recording those changes the shape of every such model, also if the model is unchanged. By reading, the next upgrade would then be refused while an action runs whose continuation takes one.
We kept the fix for W140, since a refusal that changes nothing is better than a timer that loses an amount.

**Test.** `test_a_pending_timers_dict_may_become_a_model_that_keeps_all_of_it` is expected to fail.

**Cost.** None, since nothing has changed. The refusal is itself a cost of the fix for W140.

**Still open.** Keep the old function until its timers have run, and have it call the new one, as the changelog says.
