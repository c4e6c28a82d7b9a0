# L32: the lone log cut committed events off a topic

**Found** by an independent check of the log.

**Seen.** The disk stalled while a reader opened an idle topic. Later events were cut off, and after a restart the whole topic was refused.

**Cause.** The reader's future held the topic's lock, and a blocking thread did the recovery. Dropping the future freed the lock.
A second recovery then took appends, which the first took for a torn write.

**Fix.** The blocking thread owns the lock and stores the writer. A recovery fails if the file's length has changed since it was read.

A topic that was already hurt opens with a *gap*, and reading a lost event is an error. The topic's end note, or the next segment's name, says how far a file was acknowledged, so a header that went back costs nothing more.
`accept-loss` gives the gaps up, and readers then get empty records in their place. To serve those from the start was rejected, because readers would skip lost events silently.
At first they were fillers, like Kafka's. A review of this fix found that expiry, `purge` and `/v1/topics` pass fillers one request at a time, and so stalled on a gap of 300,000.

**Test.** `an_opening_that_nobody_waits_for_is_the_only_one`, `events_that_were_cut_out_cost_no_others`, and `crates/log/tests/log/topic_gaps.rs`.
The first test there replaces that of [W28](W28.md). An old copy of a topic has the same bytes as one that this bug cut short, so it is no longer refused whole. The test now requires an error for each missing event, and that no offset is used twice.

**Cost.** A topic with a gap takes new events, so putting a better copy back later loses those, with an error.

**The same mistake elsewhere** is in [the audit](../dropped-futures.md).
