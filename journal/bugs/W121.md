# W121: a set-up whose flag had a special name was undone in part

**Found** by an independent check of the fixes for [K11](K11.md), on real processes.

**Seen.** Equal calls committed 119, 100 and 100 if the flag was a class's `__instance__`, a logger's `handlers`, or a registration with an abstract base.

**Cause.** None of these was watched.

**Fix.** A special name [is watched](W118.md) if the application mentions it. [The trial](W115.md) notices the others.

**Test.** `test_nor_is_one_that_is_hard_to_follow` in `python/tests/test_first_use.py`.

**Cost.** That of W115.

**Since then.** [Any change to a global now aborts](../globals.md#the-rule-any-change-aborts). This fix and its test are gone.
