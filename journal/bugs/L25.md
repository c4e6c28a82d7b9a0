# L25: a paused node did not notice an old copy of the embedded log

**How it showed.** The log was put back from a copy, and all nodes but one restarted with empty folders. That one was paused meanwhile. It never stopped the cluster, and a seat was sold twice.

**Cause.** A client reported how far it had seen each stream, and the log compared that with its present ends. By then it had grown back past them.

**Fix.** The log names its run on each connection, and notes the ends of its streams at each start, in the file `starts`. A client reports in which run it saw each end. The log compares that with the start of the next run.

**Test.** `an_old_copy_is_noticed_although_it_has_grown_back_and_been_restarted` and `a_log_whose_note_of_its_starts_is_lost_or_cannot_be_saved_serves_its_old_clients`, in `crates/log/tests/log/embedded.rs`.

**Cost.** Two more syncs when the log starts. Its connections have one more message, in protocol 3. The folder's format stays 2, and the file may be missing.

**Limits.** Calls that commit before the paused node reaches the log again cannot be stopped, since no running node knows better. The log remembers a hundred starts.

**Attacked.** An independent check looked for false alarms with real processes. It killed the log 12 times under load, with a worker paused across some restarts, and with `starts` deleted or impossible to save.
It also put back a whole stopped cluster's folder, and restored backups. No alarm was raised, and no deposit was lost. A wiped folder and a full disk were only read.
