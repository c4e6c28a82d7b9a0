# K49: quick kills start screening

**Found** in [a power cut on separate machines](../whole-sale.md#a-machine-that-dies-in-parts).

**Seen.** After three kills in a row, workers screened their harmless input, and refused much of a heavy load for 10 s.

**Cause.** Every death counted as one that input may have caused.

**Fix, in part.** A worker that dies before any member has begun to run in its view was not killed by input, so up to four such deaths no longer count. That covers workers that are killed together, and found one by one.

**Test.** `a_worker_that_dies_before_its_view_runs_was_not_killed_by_input`.

**Still open.** Kills that each come within 2 s of a finished recovery still start screening: `testing/known-bugs/quick-kills-start-screening.py`. Input can end a worker with the same signal, as when it fills the memory,
and other calls can commit between such deaths. Neither the worker nor a coordinator learns who sent the signal. So each kill that is excused is also one more worker that a bad request takes.
