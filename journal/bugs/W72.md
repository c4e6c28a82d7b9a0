# W72: an action from a backup is called refused

**Found** by an independent check on real processes.

**Seen.** Ten actions waited in a backup, and the original cluster charged them. After a restore on a machine whose clock was ten minutes behind, all ten failed with `refused=True`, so nobody refunded.

**Cause.** A queue compared an action's start, in the cluster's time, with the clock of the machine that had restored. A cluster whose time is ahead had the same fault.

**Fix.** A restore records the backup's own time, and runners report that. Raising the restored epoch to it was the other option. But a later restore of a backup from before a clock's jump would then give out positions again.

**Test.** `the_backups_time_is_kept_whatever_the_restoring_clock_shows` in `crates/cluster/src/control/restore.rs`. It covers only the control log's part, so `test_a_refusal_after_a_restore_is_unknown` in `python/tests/test_actions.py` also restores with a clock that is behind.

**Cost.** One more number in a restored cluster's checkpoint cuts.
