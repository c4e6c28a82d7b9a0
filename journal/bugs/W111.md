# W111: one harmless call ended the check for global counters

**Found** by a review of the fixes for [K11](K11.md), on real processes.

**Seen.** A function numbered tickets from a global beside a `decimal.Context`, and aborted. After one call for no seats, all later ones committed. It was never released.

**Cause.** A change that stays is no longer watched, and any run that passed ended the doubt about its function.

**Fix.** A function that has once aborted for counting is always run twice.

**Test.** `test_a_call_that_takes_no_number_lets_no_later_one_pass` in `python/tests/test_global_counters.py`.

**Cost.** None for other functions.

**Since then.** [Any change to a global now aborts](../globals.md#the-rule-any-change-aborts). This fix and its test are gone.
