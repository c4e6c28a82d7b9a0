# W128: a counter in a collection issued duplicates through a call

**Found** by a review of the fixes for [W115](W115.md), [B57](B57.md) and [W120](W120.md), on real processes. It was never released.

**Seen.** `COUNTS["tickets"] += 1`, followed by a call of that ticket whose result is used, committed 1, 1 and 1.

**Cause.** Once the second run had got another call's result, collections no longer counted, even for what had changed before that.

**Fix.** They count as they were at that moment.

**Test.** `test_a_global_guard_or_a_number_for_a_callee_aborts` in `python/tests/test_global_counters.py`.

**Cost.** One more tally in such a second run.

**Since then.** [Any change to a global now aborts](../globals.md#the-rule-any-change-aborts). This fix and its test are gone.
