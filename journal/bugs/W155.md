# W155: a model's `Decimal` is still rounded under a member's second name

**Found** by a review of the fix for [W144](W144.md), on real processes. fb3f8a36 has it too.

**Seen.** `{"net_amount": 98765432109876.54}` committed 98765432109876.55, where that member has the alias `netAmount`. So did the second name of an `AliasChoices`.

**Cause.** The gateway's walk finds a member only by the name under which it is written.

**What was left.** The walk would have to follow each model's validation aliases, which may be paths. That has not been tried. Send such amounts as strings.

**Final fix.** The gateway [no longer asks where a number goes](../passed-values.md#between-functions-nothing-is-converted). If a model has a `Decimal`, any number that a `float` would round is rejected. `test_such_a_number_is_found_under_a_members_second_name` is in `python/tests/test_pydantic_models.py`.
