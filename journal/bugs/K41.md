# K41: a starved worker notices an endless loop late

**Found** by `a_read_that_spins` and `other_calls_commit_while_hundreds_hang`, [on an overloaded machine](U9.md).

**Seen.** A lone worker was stopped for 90 ms of every 100, on a machine that was overloaded as well. One endless loop then held all other calls for the 60 s that we watched.
Without the loop, the longest pause was 0.2 s. Without the stops it was 4.5 s in one run and at least 10 s in another, at load averages of about 200 to 340.

**Cause.** A call is charged its CPU time and its sleep, and not its wait for a CPU. That keeps a good call from being set aside for good because its machine was busy.

**Still open.** No fix was tried. The one to try: after a limit on the wall clock, restart the worker and give the call `retry`, as after a kill. Only CPU time would still set it aside.

**Test.** `testing/known-bugs/starved-worker-notices-a-loop-late.py` is expected to fail. It watches only the first 14 s.
