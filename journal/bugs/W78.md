# W78: `--until` trusted dates that were wrong

**Found.** By an independent check of the operator's tools.

**Seen.** A backup was paused for 43 s while it waited for its checkpoint. `restore --until` said that its state was 0.4 s old, and it was 13.7 s old.
Also, backups that are taken while the time stands still share one date, so `--until` could take one with much later calls.

**Cause.** A backup is dated by the first later cut that the command sees. After a pause, that is the newest.

**Fix.** The command takes another checkpoint, unless it saw the very next cut, or cuts on both sides within a second. `--until` refuses a backup whose date is also that of another with a different position.

**Test.** `a_moment_finds_no_backup_among_those_of_a_time_that_stood_still`, in `crates/snapshot/tests/snapshots/backup.rs`. The pause has no test in the suite, since it must outlast a lease. Its case on real processes now passes.

**Cost.** A paused backup waits for one more checkpoint.

**A second fix.** A backup that was the only one of a standstill was not known as such. The command now marks it in its index, which then has format 3, and `--until` passes over it.
`a_moment_never_finds_the_only_backup_of_a_standstill` fails without that. No test makes the command itself meet a standstill.

**Limits.** The backups of fb3f8a36 have no mark, so only their equal dates show a standstill.
