# K40: input that hangs workers outside a function stops commits

**Found** as a case that [the search for bad input](../bad-input.md#not-covered) does not cover. We know of no such input, so the test plants the hang with a preloaded library.

**Seen.** One call, which its client kept sending, made a worker spin after the function had returned. Nothing committed in the 70 s that we watched, in both of two runs with three workers.
In the one whose logs we read, two workers were evicted as `BlockingOnEngine` after about 20 s, and no worker was restarted. With a harmless call instead, the longest pause was 0.2 s.

**Cause.** The watchdog times only calls. An eviction does not end the hung process, so no supervisor restarts it, and the input goes on to the next worker.

**Fix.** A worker whose engine has used five times `--call-time` without finishing a call or a turn of its loop appends a `Hang` record, and restarts itself. It needs no supervisor.
Four such hangs would take 40 s. So the first record starts screening at once, and until the next calm a running worker waits only for one `--call-time`.

**Test.** `input_that_hangs_one_worker_after_another_is_quarantined`, `input_that_hangs_the_only_worker_is_quarantined` and `a_worker_that_spins_outside_any_function_restarts`.
Another client waited for at most 16.4 s with three workers, and 10.1 s with one.
In the case that first showed the bug, the longest pause of a minute is now 10.9 s. Its script allowed only 10 s, as if the hang were in a function. We kept the longer limit, since honest work must not reach it, and these tests allow the promised 30 s.

A review found that workers also restarted while they only waited for a full standard error. They [no longer wait](H86.md).

**Cost.** The control log has one more kind of record. Honest work of over 10 s of CPU time between two calls now restarts its worker. We know of none. In case there is some, a recovery and every sixteenth hang in a row get 20 s, and `--call-time` raises all three limits.

**Limits.** As for a call, a loop is charged only the CPU time that it gets ([K41](K41.md)).

**Still open.** The first pause is longer than `--call-time` plus a recovery, as `testing/known-bugs/hang-outside-a-function-is-noticed-late.py` shows.
