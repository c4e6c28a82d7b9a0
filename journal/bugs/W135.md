# W135: a standby applied a first run that an accepted replay had replaced

**Found** by reading, during the fix for [L45](L45.md#a-standby-that-lags), and then shown by the test below. We did not run it on real processes.

**Seen.** A call had set a counter to 1, under a version that recorded its outputs but not its types. With `--accept-replay-through`, another version ran it again, got 2, and stored that in a checkpoint.
After a failover, a call that adds 2 returned 3.

**Cause.** A standby stops before an epoch that its view may have replayed, but only while that epoch is after the newest checkpoint. Once the view had announced one, the standby went on with the first run's outputs.
It must have been held from before those epochs. In the test the cluster has no checkpoint yet, so standbys start empty. By reading, a worker also keeps such a partition if a new view interrupts its recovery, and makes it the standby.

**Fix.** That checkpoint makes each worker drop the standbys that are behind it, and load them again.

**Test.** `a_standby_takes_no_writes_of_a_first_run_that_a_checkpoint_has_replaced` in `crates/cluster/tests/worker/accepted_replays.rs`, which failed without the fix.

**Cost.** With the option, some standbys are loaded once more. Without it nothing changes.
