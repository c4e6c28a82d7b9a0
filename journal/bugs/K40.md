# K40: input that hangs workers outside a function stops commits

**Found** as a case that [the search for bad input](../bad-input.md#not-covered) does not cover. We know of no such input, so the test plants the hang with a preloaded library.

**Seen.** One call, which its client kept sending, made a worker spin after the function had returned. Nothing committed in the 70 s that we watched, in both of two runs with three workers.
In the one whose logs we read, two workers were evicted as `BlockingOnEngine` after about 20 s, and no worker was restarted. With a harmless call instead, the longest pause was 0.2 s.

**Cause.** The watchdog times only calls. An eviction does not end the hung process, so no supervisor restarts it, and the input goes on to the next worker.

**Still open.** No fix was tried. The one to try: a worker whose engine makes no progress outside a call ends itself, so that it is restarted and the input is struck.
Commits also resume late if four failures take over 30 s, as when memory fills slowly. That has no test.

**Test.** `testing/known-bugs/hang-outside-a-function-is-noticed-late.py` is expected to fail. It watches only the first 12 s.
