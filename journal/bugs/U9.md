# U9: four doubts about the tests

**How it showed.** Real, in part. `chaos` reported a longest wait of 0.8 s for a trial in which commits resumed after 13.5 s. And the limit of a memory test had been raised from 320 to 448 MiB in commit 590c8f1.

**Cause.** `chaos` added up all the faults of a round, also those that had ended. If the sum was not survivable, it timed the round only from its final healing.

**Fix.** `chaos` also counts the 30 s from the last fault or the end of a timed one, if enough of the cluster is left then, and does not heal the rest before that time is over. The memory test has its limit of 320 MiB again, with the larger load of 590c8f1. In four runs on a busy machine, a worker took at most 276 MiB.

Mirrors are in the simulator's `--shared-reads` runs. They are often behind, short of room or dropped, and each answer must be exactly the bytes that were stored. Two planted bugs check that.

`a_call_that_spins` failed once on a busy machine, when a worker was evicted as slow. An evicted worker goes on with the call and reports it, and so does its heir. That is right, but the test allowed only one report. It now allows another only from a worker that was evicted first. `a_call_that_spins_while_its_worker_is_evicted` causes that on purpose.

**Test.** `commits_are_owed_once_the_store_is_back_although_a_worker_is_still_down`, in `testing/chaos/src/injection.rs`, and `values_four_times_the_limit_are_loaded_rewritten_and_read_back_through_a_kill`.

**Cost.** None.

**Still open.** The fence for a slow Kafka controller is in no simulation. The four tests that failed at a load average of over 100 have not been traced.

**Attacked.** An independent check found that any later eviction of a worker excused its repeated report. Now the eviction must lie between the two runs. The test of erasures failed when workers ignored them.
