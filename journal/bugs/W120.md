# W120: a counter that was raised after its use issued duplicates

**Found** by an independent check of the fixes for [K11](K11.md), on real processes.

**Seen.** `Ticket(str(NEXT)).issue(fan); NEXT += 1` gave every fan ticket 1. So did a seat that moved from one global list to another. It was never released.

**Cause.** The fix for [B54](B54.md) asked whether a global had counted on in the second run. But that run ended at its first other call, before the counter. And one sum covered all objects, so a move cancelled out.

**Fix.** The second run goes on. Another call of the same function, event, timer or entry takes the place of the first run's. Each object has a tally of its own.
A cache may keep a result that it gets so. After such a result, only [further](W128.md) changes to the integers in variables count.

**Test.** `test_nor_if_it_is_raised_after_its_use` and the test after it, in `python/tests/test_global_counters.py`.

**Cost.** None for other functions.

**What was left.** A number is still not noticed if it goes into a call whose result is used, or into a look-up in a sorted map, and its collection or object changes only afterwards. A cache that asks for what it lacks looks just the same.
Nor is a variable that is raised only after such a look-up.

**Final fix.** [Any change to a global now aborts](../globals.md#the-rule-any-change-aborts), in every call, and says to use a field or `functools.cache`. The second run and the search by names are gone, with their tests. `test_a_set_up_a_counter_and_a_cache_abort_alike` is in `python/tests/test_module_state.py`.
