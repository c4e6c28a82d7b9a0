# H86: a stalled reader of standard error stops commits

**Found** by a review of the fix for [K40](K40.md).

**Seen.** Three workers wrote to pipes that were full and unread for 45 s, as with a stuck collector of logs. One was killed, and nothing committed for those 45 s.

**Cause.** The engine's thread logs each new view with a blocking write.

**Still open.** No fix was tried. The one to try: write lines on a thread of their own, and drop them when its queue is full. A worker's last words before a restart or a halt must still get out.

**Test.** `a_worker_that_cannot_log_goes_on_committing` is expected to fail.
