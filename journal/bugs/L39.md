# L39: a repeated restore passed an old backup off as the newest

**Found** by an independent check of the fixes for [B40](B40.md) and [B42](B42.md).

**Seen.** A restore into a new site was tried once. The old cluster then committed more, and took its final backup. The same command succeeded again, and the new cluster started from the first backup.

**Cause.** A run with the same options silently kept the first run's backup. That is right after an interruption, and wrong after a trial. The store looks the same in both cases.

**Fix.** The command always works out what its options mean now. If an earlier run chose another backup, it refuses, and says how to get either. A limit on the age of the first run was rejected, since a trial can be minutes old.

**Test.** `a_restore_refuses_a_damaged_backup_and_a_used_log_and_takes_an_empty_one` required the silent choice. It now requires the refusal, after a failed and after a finished run, and that its advice works.

**Cost.** Such a restore needs `--backup N` to go on.
