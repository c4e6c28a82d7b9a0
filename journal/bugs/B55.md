# B55: a backup failed on a store whose writes wait in one queue

**Found** by a review of a fix for [K43](K43.md), which had caused it.

**Seen.** An S3 stored its writes in turn, at 150 kB a second. An object that needed 37 s was given up after 34 s, six times, and `backup` failed.

**Cause.** To report a store that takes no upload sooner, a late upload kept its extra time only while one of a single byte was answered. That one waited behind the very upload that it was to vouch for. It also left a test object among the backups.

**Fix.** That change is undone, since the old bug is only a late report.

**Test.** `a_store_that_takes_no_upload_at_all_is_soon_reported` is expected to fail again. No test has such a queue.

**Cost.** A store that takes no upload is again reported after up to 13 minutes.
