# L450: new events in an older copy of a topic could be trimmed

**Found** as [a lead](leads-untried.md), by reading. It was not run on real processes.

**Cause.** An older copy may end before the topic's recorded start, so new events get offsets that count as dropped. Workers append them as soon as a cut has their report of the copy.
Worker 0 held back its trim only once the topic's *record* had that loss. The record lags if worker 0's survey began before the report, or if another change of the record won.

**Fix.** Every trim looks at the reports too, after the log's last answer. That includes the trims of `purge` and of a full ledger.

**Test.** `an_older_copy_is_not_trimmed_once_a_worker_has_reported_it` in `crates/node/src/topics/mod.rs`, on a real log. Without the fix it deletes two of three events.

**Limits.** The log does not fence a trim. One that is held up between that look and its arrival, while the log stops, goes back and grows past the start, still deletes them.
