# H2: a worker that cannot write to the store was never evicted

**How it showed.** One worker could read the store and not write to it. No checkpoint completed, and all calls got `retry` once the limit on unsaved writes was reached.

**Cause.** The only probe of the store was a read.

**Fix.** It is part of the rule of [H1](H1.md). While a checkpoint is late, members test the store with a write. A member whose part is missing is evicted after 15 s, if another keeps passing that test, and either that one has saved its part or this one fails the test. A large part gets more time. The evicted worker stays out until its own test passes. Nobody is evicted for this while the store has lost part of the checkpoint ([L8](L8.md)), since its memory may hold the only copy.

An upload shows no progress. So a worker whose large writes hang looks like one that has the largest part while the store is slow for all. We used to evict the first such worker, and to spare its heirs. That was wrong for the first if the store was slow, and for an heir if its writes hung too.
Now the same rule holds for all of them. A late worker that passes its tests is spared for as long as its part would take at the others' rate, up to two minutes. But the rate of a small part says little about a large one.
So once the part is 6 s late, the coordinators ask a member that has saved its own to write an object of the same size. If that takes under 6 s, plus 1 s for each 10 MiB, the late worker is no longer spared, and goes 7 s later. If not, all the others that have saved their parts try at once. For a part of over 32 MiB, the test writes only that much, and needs the same rate.
Uploads in parts would show progress, but need more of S3, and leave users' data in unfinished uploads. A large test by the late worker itself would only compete with its own upload.

**Test.** The simulator's `--stalls` runs, in `testing/sim/src/stalls.rs`: `ReadOnlyStore`, `StuckStore`, and `Outage(Store)`, which must evict nobody. `a_worker_that_may_have_the_only_copy_of_its_partitions_keeps_them_while_it_runs` covers the exception.
`a_second_worker_whose_large_writes_hang_goes_although_it_has_much_the_largest_part` was expected to fail, and now passes. The tests beside it have the slow store, a tester with the same fault, and a test's result from an earlier checkpoint.
`workers_whose_uploads_hang_one_after_another_are_each_gone_in_time` has real workers, in the simulator. 2,000 new mixed seeds passed, from 85000000.

We also ran four real workers, and one call wrote 900 kB. When the uploads of that part hung, its worker went after 16 s. Its heir used to be there still 49 s later, and now goes after 13 s.
When all large writes took 30 s, a worker used to be evicted twice, and no checkpoint completed in 50 s. Now nobody is evicted, and the checkpoint completes.
In a view's first checkpoint the others wait for the first worker's part. With real workers, a first worker whose uploads hung went after 15 s, as before.

The two earlier tests of a slow store now also tell the rig that large tests fail, since the rig had no store. The two minutes now count from the start of the upload, so one of them expects its last eviction 5 s sooner.

**Cost.** The store may hold one more object, `write-test`, of 10 kB. Each worker writes it once a second while an epoch or a checkpoint is over 2 s late.
A checkpoint that is over 8 s late can cost the store one more write as large as its late part, of at most 32 MiB. If that fails, up to seven other members make one too ([all did at first](../busy-store.md)). A tester allocates as many zeros. The object can then stay that large until the next small test.
The heartbeat and its answer each have one more field.

**Closed later.** Two cases stayed open until [one detector](../one-detector.md) replaced these rules.
Several workers whose large writes hang went 13 to 22 s apart, if each inherited the only large part. A failed large test still evicts nobody, since a store may be just fast enough for one of several testers. But if at least half of the testers passed, and the part of one that failed is late within 12 s, it goes after 1.5 s.
The three workers of `workers_whose_large_writes_hang_are_all_gone_in_time_although_each_inherits_the_large_part` are now gone after 24 s.
If the large writes of all members hung, the late worker stayed for two minutes, and a test wanted it gone in 30 s. That test was wrong: its heir would hang too. Now it stays until some other member has written as much, so the estimate of the store's rate and its limit of two minutes are gone.
`nobody_goes_if_the_large_writes_of_all_workers_hang` shows that.

**Limits.** A link that is so full that the worker fails its small test still gets it evicted.

**Attacked.** An independent check tried a store that is slow for the largest part. Its worker was evicted, and then each heir in turn. Now members that pass their tests are spared after such a part, until a checkpoint is prompt: `a_store_that_is_slow_for_the_largest_part_does_not_evict_its_heirs_in_turn`.
Only the auditing worker reported a lost checkpoint, so a coordinator that could not hear it evicted a worker that might hold the only copy. Now all members report it: `a_coordinator_that_cannot_hear_the_first_worker_still_learns_of_a_lost_checkpoint`.
Both tests failed without their change, and so did the earlier test of the exception. `--stalls` has the simulator's background faults and false alarms again, except the alarms that rightly forbid an eviction.
A second check saw the test of a store that is slow for all parts fail once heirs were no longer spared.
A third check attacked the large tests, which only two members made at first. With eight real workers on S3, of which both testers had the same fault, the late worker was still there after 36 s. Before there were large tests, it went after 15 s.
Now all the others try after the first has failed: `a_worker_whose_large_writes_hang_goes_if_those_of_any_other_member_work` replaces the expected failure, and the test of a slow store counts five large tests instead of two.
With real workers and one large part, its worker went after 15 s when one of two hung, and after 22 s when two of three or seven of eight hung. It also went after 22 or 23 s when the tester died, or the coordinator restarted during the tests.
Nobody was evicted in 36 s when all large writes took 25 s, with two and with eight workers, or when the store refused them as full. A backup left a large `write-test` out. A purge ignores that name, which the check only read.
The simulator's test had failed with the first worker as its victim, since simulated workers did not say that they wait for its part. They now do, and the test has that victim again. It passes even if large tests are ignored, so it guards only the older rule.
The two changed tests of a slow store are as strict. Their stores used to be slow only by assumption, and the window for the last eviction is still 4 s wide.
The cases that first showed H1, H2, H6, H7 and H8 still hold.
