# B40: an interrupted restore to a relative time could not be run again

**Found** by an independent check of the operator's tools.

**Seen.** `restore --until "20 seconds ago"` was killed while it copied. The same command then chose a later backup, and refused the store as not empty.

**Cause.** Each run chose its backup anew, and the store's bid is for one backup.

**Fix.** The first run stores an empty object, whose name has a hash of its options and the number of its backup. A run with the same options took that backup, which caused [L39](L39.md). It now names the option that continues the restore.

**Test.** `a_restore_refuses_a_damaged_backup_and_a_used_log_and_takes_an_empty_one` in Larkspur adds a newer backup between two runs.

**Cost.** One empty object in a restored store.
