# L7: an old copy of the log, or another log's files, were believed

**How it showed.** With an old copy of the embedded log, a seat was sold twice, although the store held a later checkpoint. A topic's files from another cluster were served as this one's.

**Cause.** A worker compared only the cluster's secret with the store. The log's files were bound to their names, which every log shares.

**Fix.** A snapshot is stored only after its cut, so a snapshot beyond the log's last cut proves that the log is old. Each worker process lists the store once, and enters no view until the log has reached the newest epoch there.
It stops, and says why, if its view is still the newest. Each worker also notes the last cut that it has read in a mapped file, before it replies, and checks the log against that. This covers the epochs since the last snapshot, and a store that is as old as the log. Neither depends on the kind of log. The embedded log also binds every file to its random nonce. A log of format 1 is upgraded to that when it starts, by rewriting one checksum in each file, and a crash meanwhile does no harm.

**Test.** `a_log_that_is_older_than_its_store_is_refused` and `an_old_log_is_refused_although_the_store_is_as_old` in `testing/apps/rogue/tests/containment/agreement.rs`, and `a_stream_of_another_log_is_refused`, `logs_of_format_1_refuse_each_others_files_once_they_have_been_opened` and `an_upgrade_from_format_1_goes_on_after_a_crash` in `crates/log/tests/log/embedded.rs`.

**Cost.** One listing when a worker starts. A new process now needs the store for its first view, even if it has nothing to load. To go back to an old log and store on purpose, the workers' folders must be emptied too. The embedded log has format 2, which commit 3d6868b refuses. The upgrade is one-way, and syncs each file once. A copy from before it can be put back only as a whole.

**Limits.** If a copy lacks only the calls since the last stored snapshot, every node has been restarted, and every worker's folder has lost them too, nothing is left that knows of those calls.
Files that were mixed up before the upgrade are taken for the log's own, since nothing in a file of format 1 names its log.

**Attacked.** An independent check tried the files of another log of format 1, which were still believed. That led to the upgrade. It read the worker's note for a way to refuse a healthy start, and found none: the note is bound to the cluster's secret and to the epoch of its restore, which differs in each restore.
Another killed the log at each of the upgrade's 80 writes, syncs and renames, most of them with a power cut. Each next start finished the upgrade with the same files as an unbroken one.
