# L7: an old copy of the log, or another log's files, were believed

**How it showed.** With an old copy of the embedded log, a seat was sold twice, although the store held a later checkpoint. A topic's files from another cluster were served as this one's.

**Cause.** A worker compared only the cluster's secret with the store. The log's files were bound to their names, which every log shares.

**Fix.** A snapshot is stored only after its cut, so a snapshot beyond the log's last cut proves that the log is old. Each worker process lists the store once, and enters no view until the log has reached the newest epoch there.
It stops, and says why, if its view is still the newest. Each worker also notes the last cut that it has read in a mapped file, before it replies, and checks the log against that. This covers the epochs since the last snapshot, and a store that is as old as the log. Neither depends on the kind of log. A new embedded log also binds every file to its random nonce.

**Test.** `a_log_that_is_older_than_its_store_is_refused` and `an_old_log_is_refused_although_the_store_is_as_old` in `testing/apps/rogue/tests/containment/agreement.rs`, and `a_stream_of_another_log_is_refused` in `crates/log/tests/log/embedded.rs`.

**Cost.** One listing when a worker starts. A new process now needs the store for its first view, even if it has nothing to load. To go back to an old log and store on purpose, the workers' folders must be emptied too. A new embedded log has format 2, which earlier builds refuse. Logs of format 1 are still read, and stay in that format.

**Limits.** If a copy lacks only the calls since the last stored snapshot, every node has been restarted, and every worker's folder has lost them too, nothing is left that knows of those calls.

**Still open.** Two embedded logs that earlier builds created still take each other's files, and may then serve each other's events. Nothing in those files names their log, and rewriting them would keep the earlier build from coming back.
Restoring a backup into a new cluster gives a log of format 2. `testing/known-bugs/logs-of-format-1-take-each-others-files.py` shows it.

**Attacked.** An independent check tried the files of another log of format 1, which are still believed. It read the worker's note for a way to refuse a healthy start, and found none: the note is bound to the cluster's secret and to the epoch of its restore, which differs in each restore.
