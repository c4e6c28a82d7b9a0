# H67: two runs of one restore left a cluster that could not start

**Found.** By an independent check of the operator's tools.

**Seen.** The same `restore --log --store` ran twice at once. One exited with 0, and no worker could start.

**Cause.** Runs of one restore share their bid, so that a second can continue a first that has died. Each took the restored epoch from its own clock. So the store could have manifests of a later epoch than the log's first record,
which workers take for a log that has gone back.

**Fix.** The runs agree on the epoch before they store a manifest (`backup/agree.rs`). They then store the same bytes, and append the same record, however they overlap.
A lock was rejected, because a run that dies would keep it. So was putting the epoch in the bid: two runs could then both fail, and leave a store that no third may use.

**Test.** `two_runs_of_one_restore_both_give_the_log_the_stores_newest_epoch` in `crates/snapshot/tests/snapshots/overlap.rs`, with 700 orders of the two runs' requests. It fails without the fix. The case on real processes now passes.

**Cost.** A restore lists its store twice more, and leaves two more empty objects.
