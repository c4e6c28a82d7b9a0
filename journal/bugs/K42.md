# K42: nothing commits while a slow function runs

**Found** in the work on [slow calls](../slow-calls.md) and [suspects](../suspects.md).

**Seen.** One function computed within its `--call-time`, on one of three workers. Another client had no commit in the 6 s that we watched. With a quick function, its longest pause was 0.1 s.

**Cause.** An epoch ends only when every worker has run its calls.

**Still open.** Those two designs limit how long and how often a slow call holds up the others. No fix keeps the design: epochs are in lockstep, and a worker cannot end a step while one of its runs goes on.
The run would have to move to another thread and finish in a later epoch, on rows that have changed by then. It would have to run again, so it would either starve or lock its entities, and stop every call that needs one. In Python it would also hold the interpreter's lock. That was not built.

**Test.** `testing/known-bugs/slow-function-holds-up-all-calls.py` is expected to fail.
