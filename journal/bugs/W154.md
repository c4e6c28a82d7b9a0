# W154: a pending timer loses a model's extra members in an upgrade

**Found** by a review of the fix for [W140](W140.md), on real processes.

**Seen.** A timer had a Pydantic model with `extra="allow"`, and an extra member `tax`. The next version dropped that setting. The upgrade passed, and the timer ran without `tax`. fb3f8a36 does the same.

**Cause.** Python's shapes do not say that a model takes extras, so both versions have the same shape.

**Fix.** The outline of a model says whether it keeps other members, and [a stored type may only gain members](../declared-changes.md).

**Test.** `test_a_pending_timer_loses_no_extra_member_of_a_model`.

**Cost.** Such a model needs a declaration to gain a member, which could take an extra's place.
