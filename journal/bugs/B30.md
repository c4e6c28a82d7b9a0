# B30: a restarted replica loaded its whole journal

**Found** by an independent check of the log.

**Seen.** A follower took 1,075 MB when it restarted.

**Cause.** It remembered a commit only when it retired a segment. Raft read all later entries into memory at once, when the leader said that they were committed.

**Fix.** A replica notes its last commit every 25 ms, in the file `committed`, and applies the entries up to there a megabyte at a time before Raft starts. With a journal of 903 MB it now peaked at 174 MB.

**A second fix.** A follower that lagged, or had no usable note, still took too much: 870 MB in the second test.

- Raft's queues count requests and not bytes. A follower now stops reading from its leader while 64 MB are unacknowledged, and writes at most 12 MB at a time.
- Raft now gets only the *outline* of an entry that it applies, without the records. Giving it a stream of batches would not have helped, since the library collects that stream.
- The note names the last entry that is both applied and synced. The test is `a_follower_notes_no_commit_that_it_has_not_synced`.

**Test.** `a_restarted_replica_does_not_load_its_whole_journal` and `a_follower_that_lags_or_has_lost_its_note_stays_within_its_memory`.

**Cost.** Up to 40 small writes a second, without a sync. A follower that catches up syncs more often.
