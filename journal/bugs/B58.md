# B58: a set-up of loguru on first use aborted every later call

**Found** by an independent check of the fixes for [K11](K11.md), on real processes.

**Seen.** `logger.remove(0)` under a global flag worked once on each worker, and then raised. It was never released.

**Cause.** The flag was undone and loguru's settings were not. A list of its setters had only `configure`.

**Fix.** Each member of its logger counts as a setter, except those that log. If a helper hides one that then raises, [the trial](W115.md) notices.

**Test.** Two cases of `test_nor_is_one_that_is_hard_to_follow` in `python/tests/test_first_use.py`.

**Cost.** That of W115.

**Since then.** [Any change to a global now aborts](../globals.md#the-rule-any-change-aborts). This fix and its test are gone.
