# B57: a second run got a stale field, so a correct cache aborted

**Found** by an independent check of the fixes for [K11](K11.md), on real processes.

**Seen.** Callees called back and added to a cart's total. The cart then used a cached call and read the total, and aborted with `not_deterministic` each time. It was never released.

**Cause.** [The second run](../globals.md#counters) looked for its read only up to the call that the cache had spared, and so got the value from before the callbacks. Its other result counted as a proof.

**Fix.** Another outcome is a proof only if the second run has made the first one's requests in their order, [as far as it went](W127.md). Otherwise the function aborts only if a global has counted on, as in [B54](B54.md).
The search for a read also goes past calls that did not come back.

Never to abort without a proof would let every counter beside a cache issue duplicates.

**Test.** `test_and_one_after_calls_that_came_back` and the test after it, in `python/tests/test_global_counters.py`.

**Cost.** Beside a cache, a global that is no integer and no size can decide a result unnoticed.

**Since then.** [Any change to a global now aborts](../globals.md#the-rule-any-change-aborts). This fix and its test are gone.
