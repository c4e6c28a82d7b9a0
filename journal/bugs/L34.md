# L34: an older backup replaced a newer one

**Found.** By an independent check of the operator's tools.

**Seen.** Two backups overlapped while their destination answered 503. The older one's `--keep 1` removed the newer, and the restore had none of 100 deposits.

**Cause.** Backups were ordered by number. A backup fixes its checkpoint first, and gets its number only when the destination answers.

**Fix.** Names are ordered by epoch, and then by number. Pruning, listing and restoring all use that one order. A restored cluster's epochs are higher than its original's, so its backups are still the newest.
Taking the number before the checkpoint would not do, since a pause between the two reverses them in the same way.

**Test.** `a_backup_of_an_earlier_state_that_ends_last_is_not_the_newest` in `crates/snapshot/tests/snapshots/backup.rs`, and `two_backups_that_prune_keep_the_latest_state_that_either_finished` in `overlap.rs` beside it, with 700 orders of the two commands' requests.
Both fail without the fix. The case on real processes now passes. The fix caused [L36](L36.md).

**Cost.** None. `backup list` can show numbers out of order, and a slow backup's `--keep` can remove that backup itself.
