# H2: a worker that cannot write to the store was never evicted

**How it showed.** One worker could read the store and not write to it. No checkpoint completed, and all calls got `retry` once the limit on unsaved writes was reached.

**Cause.** The only probe of the store was a read.

**Fix.** It is part of the rule of [H1](H1.md). While a checkpoint is late, members test the store with a write. A member whose part is missing is evicted after 15 s, if another keeps passing that test, and either that one has saved its part or this one fails the test. A large part gets more time. The evicted worker stays out until its own test passes. Nobody is evicted for this while the store has lost part of the checkpoint ([L8](L8.md)), since its memory may hold the only copy.

After such an eviction the store counted as slow, and any worker that passed its tests was spared for two minutes. Now it is spared only for as long as its part would take at the rate at which the others have saved theirs.

**Test.** The simulator's `--stalls` runs, in `testing/sim/src/stalls.rs`: `ReadOnlyStore`, `StuckStore`, and `Outage(Store)`, which must evict nobody. `a_worker_that_may_have_the_only_copy_of_its_partitions_keeps_them_while_it_runs` covers the exception.
`a_second_worker_whose_large_writes_hang_goes_within_30_seconds` has the second worker, and `a_store_that_is_slow_for_all_parts_does_not_evict_one_worker_after_another` the slow store. With real processes whose large writes failed, commits stopped for 6 s, and not for over 30.

**Cost.** The store may hold one more object, `write-test`, of 10 kB. Each worker writes it once a second while an epoch or a checkpoint is over 2 s late.

**Still open.** An upload shows no progress. So the first time that a store is slower than 10 MiB/s and one part is over 13 s behind the others, its worker is evicted. The rate of a small part says little about a large one. So a second worker whose large writes hang may still stay for up to two minutes, if its part is many times as large as any other: over 100 times, if the others take a tenth of a second. Evicting it would hand the same part to the next worker, which is wrong if the store is slow.
`a_second_worker_whose_large_writes_hang_goes_although_it_has_much_the_largest_part` shows that, and is expected to fail. Uploads in parts would show progress, and tell the two cases apart.
A larger test object would not. A worker whose own upload fills its link would fail that test while the others pass, and so would each of its heirs.

**Attacked.** An independent check tried a store that is slow for the largest part. Its worker was evicted, and then each heir in turn. Now members that pass their tests are spared after such a part, until a checkpoint is prompt: `a_store_that_is_slow_for_the_largest_part_does_not_evict_its_heirs_in_turn`.
Only the auditing worker reported a lost checkpoint, so a coordinator that could not hear it evicted a worker that might hold the only copy. Now all members report it: `a_coordinator_that_cannot_hear_the_first_worker_still_learns_of_a_lost_checkpoint`.
Both tests failed without their change, and so did the earlier test of the exception. `--stalls` has the simulator's background faults and false alarms again, except the alarms that rightly forbid an eviction.
A second check saw the test of a store that is slow for all parts fail once heirs were no longer spared.
