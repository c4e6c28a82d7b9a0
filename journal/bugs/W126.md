# W126: a cache in a `gather` stayed for good

**Found** by a review of the fixes for [W115](W115.md), [B57](B57.md) and [W120](W120.md), on real processes. It was never released.

**Seen.** Carts looked up prices in a `gather`, through a module's dict. After a price change they committed the old totals, or those of an aborted call.

**Cause.** `gather` goes on after a call that must wait, but such stops were not recorded. So the trial of the undo got other answers, filled other entries, and took that for hidden state.

**Fix.** Stops are recorded like other answers, so a trial follows the first run exactly.

**Test.** `test_a_cache_in_a_gather_keeps_no_old_price` in `python/tests/test_global_counters.py`.

**Cost.** None.

**Since then.** [Any change to a global now aborts](../globals.md#the-rule-any-change-aborts). This fix and its test are gone.
