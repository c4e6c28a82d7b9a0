# L36: a backup removed itself, because another history was ahead of it

**Found.** By a review of the fix for [L34](L34.md), and by an independent check on real processes. No release had it.

**Seen.** A restored stand-in backed up once, and the original then returned. Each `backup --keep 1` of the original exited with 0, and removed the backup that it had just taken. The same followed a restore with a clock that was ahead, once a second restore had undone it.

**Cause.** Since L34, the newest backup is the one with the highest epoch. That says which is later only within one history.

**Fix.** A backup looks at the destination before it chooses its checkpoint. A backup that was there and has a higher epoch must be of another history, so the command refuses before it writes anything.
A follower looks at its start, and whenever another command has been at work. A restore begins above every backup in its source, whatever its clock says.

**Test.** `a_restored_cluster_is_ahead_of_every_backup_whatever_the_clock_says` in `crates/snapshot/tests/snapshots/backup.rs`. It fails without the fix.

**Attacked.** A review found that fb3f8a36 could already have left both histories in one destination, and that `restore` then silently took the stand-in's. It now refuses, and names both backups:
`no_backup_is_the_newest_where_an_original_went_on_after_its_restored_copy`.

**Cost.** One more listing for each backup and restore. An original that returns after its stand-in has backed up needs a new destination. Letting it go on would remove the only copy of what the stand-in committed.
