# W127: a guard in a global never held

**Found** by a review of the fixes for [W115](W115.md), [B57](B57.md) and [W120](W120.md), on real processes. It was never released.

**Seen.** A function refused a coupon that was in a global set, added it, and paid. It committed each time.

**Cause.** Another outcome proved something only if the second run had made all of the first one's requests. This one ended at its guard.

**Fix.** It is enough that each request which it made got the first run's answer, in order, and that it left out none like those.

**Test.** `test_a_global_guard_or_a_number_for_a_callee_aborts` in `python/tests/test_global_counters.py`.

**Cost.** None.

**Since then.** [Any change to a global now aborts](../globals.md#the-rule-any-change-aborts). This fix and its test are gone.
