# B28: a slow follower made the leader's journal grow without limit

**Found** by an independent check of the log.

**Seen.** With one follower behind a link of 2 MB/s, the leader's journal grew far beyond the promised 1.3 GB.

**Cause.** Raft purges no entry that is on its way to a follower, and the leader gave up only on a silent one.

**Fix.** It also gives up on one that holds back two retired segments, or any while the journal is at its limit. That follower then gets a snapshot.

**Test.** `a_follower_behind_a_slow_link_does_not_hold_the_leaders_journal`.

**Cost.** A follower that is that far behind copies the untrimmed records in place of the journal.
