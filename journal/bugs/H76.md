# H76: a passing error at its start stopped a replica, or made it discard its data

**Found** by reading the code.

**Seen.** A replica that started on a full disk exited. One that lacked file descriptors could set its folder aside as damaged; that was only read.

**Cause.** Any failed read of a small file counted as damage, and any other error ended the process.

**Fix.** A read is damage only if the error is about the file. While the disk is full or failing, or the process lacks memory or descriptors, a replica logs that and tries again.

**Test.** `a_replica_that_starts_on_a_full_disk_waits_for_space`, `a_file_that_cannot_be_opened_for_now_is_not_damaged`.

**Cost.** Such a replica shows as `unreachable`, and its supervisor sees no exit.
