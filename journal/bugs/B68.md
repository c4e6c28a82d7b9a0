# B68: a cache that is cleared when full can abort

**Found** by a review of the fixes for [K11](K11.md), on real processes.

**Seen.** A module's cache of three prices, which is cleared when full, made 20 of 200 calls abort with `not_deterministic`. Under fb3f8a36 all committed.
Since the fix for [W128](W128.md), one that evicts its oldest entry aborts too, in 2 of 200 calls. One that fetches its missing keys in one call, and counts its hits in a dict, aborted in all 30.

**Cause.** [The second run](../globals.md#counters) starts with the cache that the first has left, so it misses at other places and makes other calls. The cache's size or its integers then differ, as a counter's do.
The function is doubted on that worker from then on.

**Fix.** None was tried. To ignore collections there would bring back [W128](W128.md), which commits duplicates, while this abort has no effect.

**Cost.** None, since nothing has changed. The abort is itself a cost of the fixes for K11 and W128.

**What was left.** Such a cache lasts for only one function, so it needs no limit.

**Final fix.** [Any change to a global now aborts](../globals.md#the-rule-any-change-aborts), in every call, and says to use a field or `functools.cache`. The second run and the search by names are gone, with their tests. `test_a_set_up_a_counter_and_a_cache_abort_alike` is in `python/tests/test_module_state.py`.
