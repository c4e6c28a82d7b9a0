# W60: a failed copy of a segment outlived a purge

**Found** by an independent check of the log.

**Seen.** `purge` succeeded while 985 dropped events stayed on a replica whose disk had been full.

**Cause.** A copy that failed was left in place. A later erasure of the whole segment made no new copy, and so did not replace it.

**Fix.** A failed copy is removed at once. Each erasure also removes one, and fails if it cannot.

**Test.** `a_copy_that_failed_does_not_outlive_an_erasure`.

**Cost.** One more `unlink` for each erasure.
