# K49: quick kills start screening

**Found** in [a power cut on separate machines](../whole-sale.md#a-machine-that-dies-in-parts).

**Seen.** After three kills in a row, workers screened their harmless input, and refused much of a heavy load for 10 s.

**Cause.** Every death counted as one that input may have caused.

**Fix, in part.** A worker that dies before any member has begun to run in its view was not killed by input, so up to four such deaths no longer count. That covers workers that are killed together, and found one by one.

**Test.** `a_worker_that_dies_before_its_view_runs_was_not_killed_by_input`.

## Kills with commits between them

**Fix.** Bad input that waits in the log usually kills the next worker before anything commits. So a death after a cut with input now gets one of the four excuses that late deaths have. Under load, screening starts at the seventh quick kill instead of the third.

**Test.** `four_quick_kills_with_commits_between_them_start_no_screening`. The scenario `screening` had used such a kill, and now has one more short view.

**Cost.** A request that kills only after its cut, or a read that kills, can take four more workers before screening starts.

**Still open.** Seven quick kills still start screening, as `testing/known-bugs/quick-kills-start-screening.py` shows. So do three with no commit between them.
We tried to excuse every such death. Then 10 of 40 seeds of the simulator's `--poison` failed, where none of 200 does now. One request killed over 50 workers.
Input can end a worker with the same signal as an operator does, as when it fills the memory, and other calls can commit between such deaths. Neither the worker nor a coordinator learns who sent the signal.

## The cost for bad input

The guarantees promised that commits resume after four crashes. Since the fix above, it can be eight, if four of them follow a cut with input. At most four come in a row without such a cut.

| way back to four | why not |
|---|---|
| Take the fix back. | Three quick kills would again refuse millions of calls. That is an ordinary fault, and input that crashes the runtime needs a bug of ours. |
| Excuse a death only after several cuts with input. | Cuts are appended ahead of the replies, so several can follow the bad request's own. |
| Excuse only deaths by `SIGKILL`. | Coordinators do not learn the signal, and input that fills the memory causes the same one. |

**Still open.** `screening_starts_by_the_seventh_crash_and_by_the_third_without_a_commit` tries every order of such crashes, and holds the bound. `input_that_kills_after_its_cut_is_screened_after_three_crashes` is expected to fail.
