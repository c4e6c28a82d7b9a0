# H86: a stalled reader of standard error stops commits

**Found** by a review of the fix for [K40](K40.md).

**Seen.** Three workers wrote to pipes that were full and unread for 45 s, as with a stuck collector of logs. One was killed, and nothing committed for those 45 s.

**Cause.** The engine's thread logs each new view with a blocking write.

**Fix.** Every node writes the runtime's lines on a thread of its own. Whoever logs waits up to 20 ms for the line, so a process that dies next has normally said why. Once a line is late, nobody waits until the thread has caught up.
Beyond 4 MiB, lines are dropped, and a later line counts them. A process waits for up to a second for late lines before it ends or restarts. The watch for [hangs](K40.md) no longer needs to know of standard error.

We did not use `tracing-appender`. It never waits, so an abort or a kill would often lose the line that explains it.

A review of the fix found that the sidecars of Kafka and Ceph no longer logged anything. They are forked, and a child has no such thread. So the launchers write directly, as before.

**Test.** `a_worker_that_cannot_log_goes_on_committing` was expected to fail before. It also checks that the worker does not restart, and that its lines come out afterwards. `a_store_replicas_sidecar_reports_its_stalled_disk` has the sidecars.

**Cost.** One more thread. If the output is behind, a process that is killed loses the lines that wait.
