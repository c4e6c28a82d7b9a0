# H2: a worker that cannot write to the store was never evicted

**How it showed.** One worker could read the store and not write to it. No checkpoint completed, and all calls got `retry` once the limit on unsaved writes was reached.

**Cause.** The only probe of the store was a read.

**Fix.** It is part of the rule of [H1](H1.md). While a checkpoint is late, members test the store with a write. A member whose part is missing is evicted after 15 s, if another keeps passing that test, and either that one has saved its part or this one fails the test. A large part gets more time. The evicted worker stays out until its own test passes. Nobody is evicted for this while the store has lost part of the checkpoint ([L8](L8.md)), since its memory may hold the only copy.

**Test.** The simulator's `--stalls` runs, in `testing/sim/src/stalls.rs`: `ReadOnlyStore`, `StuckStore`, and `Outage(Store)`, which must evict nobody. `a_worker_that_may_have_the_only_copy_of_its_partitions_keeps_them_while_it_runs` covers the exception.

**Cost.** The store may hold one more object, `write-test`, of 10 kB. Each worker writes it once a second while an epoch or a checkpoint is over 2 s late.
