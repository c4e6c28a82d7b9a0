# W133: an interrupted trial made a cache stay for good

**Found** by a review of the fix for [W115](W115.md), on real processes. It was never released.

**Seen.** Carts looked up prices through a module's dict, and computed for 0.1 to 0.45 s. After a price change they committed the old totals.

**Cause.** A run on a guess is interrupted after a quarter of `--call-time`. If that ended the trial, its half-filled cache was taken for a sign of hidden state.

**Fix.** A trial that is interrupted, or reaches the recursion limit, shows nothing. The undo stands, and the next run is tried again.

**Test.** `test_a_trial_of_an_undo_that_is_cut_short_lets_nothing_stay` in `python/tests/test_module_state.py`. It uses the limit, since an interruption depends on timing.

**Cost.** A hidden flag goes unnoticed in such a run.

**Since then.** [Any change to a global now aborts](../globals.md#the-rule-any-change-aborts). This fix and its test are gone.
