# W138: a pause of a worker made it undo a set-up in part

**Found** by a search for tests that can fail now and then, and shown on real processes. It was never released.

**Seen.** A worker was frozen for 0.6 s in a set-up on first use whose flag is hidden. Equal calls committed 119, 100 and 100. The tests that only the trial of [W115](W115.md) passes could fail so on a starved machine.

**Cause.** That trial is left out after a run of over half a second, since it counts toward `--call-time`. The run was timed by the wall clock, while `--call-time` counts only computing and sleeping.

**Fix.** The run is timed by what the watchdog has charged for it. The thread's CPU time would not do, since a function that sleeps for 0.8 s would then be set aside for its three runs.

**Test.** `test_nor_is_one_during_which_its_worker_is_frozen` in `python/tests/test_first_use.py` failed before the fix.

**Cost.** None. Each run loads a number where it read the clock.

**Since then.** [Any change to a global now aborts](../globals.md#the-rule-any-change-aborts). This fix and its test are gone.
