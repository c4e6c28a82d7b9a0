# W154: a pending timer loses a model's extra members in an upgrade

**Found** by a review of the fix for [W140](W140.md), on real processes.

**Seen.** A timer had a Pydantic model with `extra="allow"`, and an extra member `tax`. The next version dropped that setting. The upgrade passed, and the timer ran without `tax`. fb3f8a36 does the same.

**Cause.** Python's shapes do not say that a model takes extras, so both versions have the same shape.

**Fix.** None was built. The shape would have to record them, which has the price that [B75](B75.md) describes, and would help only from the second upgrade on.

**Test.** `test_a_pending_timer_loses_no_extra_member_of_a_model` is expected to fail.

**Cost.** None, since nothing has changed.

**Still open.** Keep the setting until the timers have run.
