# W119: a set-up ran twice if a late import ran it too

**Found** by a review of all of the fix for [K11](K11.md), and shown on real processes.

**Seen.** A function filled a list of taxes on first use, and then imported a plugin whose top level did the same. Each worker's first call committed 138 for 119.

**Cause.** An import does not see its importer's changes, so it found the flag unset. Afterwards both additions were put into the list.

**Fix.** Nothing tells that from two additions that were both meant. So if a function and an import have changed the same list or deque, that run does not count.
It ends as one that ran out of stack while it filled caches, and the engine judges the call by a later run, which has nothing left to import.

**Test.** The last two cases of `test_nor_is_one_that_is_hard_to_follow` in `python/tests/test_first_use.py`, and `test_a_function_may_add_to_a_list_between_many_imports_that_do`.

**Cost.** Such a call runs three times, once on each worker. It aborts as too deep if its next run meets another such import, or if it is a suspect after a crash.

**Since then.** [Any change to a global now aborts](../globals.md#the-rule-any-change-aborts). This fix and its test are gone.
