# B54: a correct cache made every call abort

**Found** by a review of the fixes for [K11](K11.md), on real processes.

**Seen.** A cache of prices asked another entity only for those that it lacked, and its function aborted with `not_deterministic`. So did one that set a field, used a cached call and deleted its entity. It was never released.

**Cause.** [The second run](../globals.md#counters) took any call that the first had not made for a proof. And a deletion did not clear the writes that are compared.

**Fix.** Another call or read proves nothing, and the first run commits, unless a global integer or a collection's size has changed again too. A deletion clears the writes.

**Test.** `test_so_does_a_cache_that_asks_only_for_what_it_lacks` in `python/tests/test_global_counters.py`.

**Cost.** A global that is no such counter can decide a function's calls unnoticed.

**Limits.** Such a cache still aborts if it also counts its hits or uses in a global, which the guide has always forbidden. So does a set-up that adds to a table under `functools.cache`, since that cache ends with each run. Under fb3f8a36 it gave 119, 138 and 157.

**Since then.** [Any change to a global now aborts](../globals.md#the-rule-any-change-aborts). This fix and its test are gone.
