# K41: a starved worker notices an endless loop late

**Found** by `a_read_that_spins` and `other_calls_commit_while_hundreds_hang`, [on an overloaded machine](U9.md).

**Seen.** A lone worker was stopped for 90 ms of every 100, on a machine that was overloaded as well. One endless loop then held all other calls for the 60 s that we watched.
Without the loop, the longest pause was 0.2 s. Without the stops it was 4.5 s in one run and at least 10 s in another, at load averages of about 200 to 340.

**Cause.** A call is charged its CPU time and its sleep, and not its wait for a CPU. That keeps a good call from being set aside for good because its machine was busy.

**Fix.** A usual run that has wanted a CPU for five times `--call-time` ends with the report `Starved`. Like any first report, that proves nothing and only leads to an isolated retry, on another worker if there is one.
A cool-down comes first, in which other calls commit. A replay and the isolated retry are still judged only by their CPU time and sleep.
In the first case, the longest pause fell from 46 s to 24 s, in one run of each.

**Test.** `a_starved_worker_lets_others_commit_before_it_has_judged_a_call_that_spins` in `testing/apps/rogue`.

**Cost.** A correct call that takes over 10 s on a starved worker now costs a recovery before it commits. The control log has one more kind of crash report.

**Still open.** The isolated retry holds other calls until it has got 2 s of CPU time. To end that by the clock too would leave a correct call without any run that can finish, and an endless one without a verdict.
So the two tests above can still miss their 30 s on a machine that gives a worker under a tenth of a CPU. `testing/known-bugs/starved-worker-notices-a-loop-late.py` is expected to fail. Since [helpers](../slow-functions.md) came, all this holds only for a loop that cannot be interrupted, so the script has one.
No limit on the clock can avoid that. A correct call and an endless one look alike until the run has had all of `--call-time`, a run cannot go on in a later epoch, and [no epoch ends during a run](K42.md).
So with a share of 1/n of a CPU, either commits stop once for n times `--call-time`, or one of those calls never gets its right answer. A limit that doubles with each retry would only add shorter stops before that one.
