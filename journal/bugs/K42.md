# K42: nothing commits while a slow function runs

**Found** in the work on [slow calls](../slow-calls.md) and [suspects](../suspects.md).

**Seen.** One function computed within its `--call-time`, on one of three workers. Another client had no commit in the 6 s that we watched. With a quick function, its longest pause was 0.1 s.

**Cause.** An epoch ends only when every worker has run its calls.

**Fix.** Slow functions run in [helper processes](../slow-functions.md), and their calls finish in a later epoch. This entry once said that no fix could keep the design, because such a run would have to start again on rows that had changed. It need not, if it goes on asking the engine for them.

**Tests.** `helpers.rs` in `testing/apps/rogue/tests/containment`, and `python/tests/test_slow_functions.py`, which replaces this bug's script.

**Still open.** Helpers are [off by default in Python](../slow-functions.md#off-in-python). A call that has read the time, a random number or a hot entity before its slow part runs in the step in the end. So does the first slow run of a function that has been quick and cannot be interrupted, and a call that asks over 4,096 questions.
