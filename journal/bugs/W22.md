# W22: a restore took an older backup when the newest had lost its index

**How it showed.** An independent check deleted the `.index` file of the newest backup. `verify` and `restore` then exited 0 with the backup before it, although the guide says that they never fall back.

**Cause.** The index was the only trace of a finished backup.

**Fix.** A backup ends by storing an empty receipt. A receipt without its index is a damaged backup, which is refused by name, and does not count among those that `--keep` keeps.

**Test.** `a_lost_index_does_not_make_an_older_backup_the_newest`, in `crates/snapshot/tests/snapshots/backup.rs`. The test that damages every file no longer skips a missing index.

**Cost.** One more file for each backup. Backups of earlier builds have no receipt, and are read as before.
