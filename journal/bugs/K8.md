# K8: `feed` did not notice that its topic became compacted

**Found** by a review of `feed`; see [import](../import.md).

**Seen.** Only by reading.

**Cause.** It asked for `cleanup.policy` only on connecting.

**Fix.** It also asks after each read that moves the cursor, and the read counts only then.

**Test.** `a_follower_reads_every_message_or_says_why_not`.

**Cost.** One more request to Kafka for each such read.

**Limits.** Compaction that is turned on and off again between two reads leaves only holes, as transactions do.
