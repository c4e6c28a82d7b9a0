# W71: `--until` and `--keep-for` went wrong once a restore had set the time back

**Found.** By reading the code. The tests below confirmed it.

**Seen.** The cluster's time jumps ahead, a restore undoes that, and the restored cluster backs up to the same place. `--until` could then miss the backup of the moment that it was given. `--keep-for` removed no backup after the jump.

**Cause.** Both took the backups' order for that of their times.

**Fix.** A restore skips at least 5,000 epochs. `--until` divides the backups at every such gap, and searches the parts from the newest, until one has a backup from the 10 s before the moment.
`--keep-for` passes over backups that are dated after the newest. They go once a later backup is old.

**Test.** `a_moment_is_found_after_a_restore_has_set_the_time_back` and `backups_that_are_dated_in_the_future_do_not_stop_the_retention`, in `crates/snapshot/tests/snapshots/backup.rs`. Both fail without the fix.

**Cost.** Among backups that are far apart, as a scheduler's are, `--until` may read every index.
