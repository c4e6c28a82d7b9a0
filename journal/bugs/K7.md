# K7: events that were lost at a topic's start counted as dropped

**Found** in [the journal](../dropped-events.md#what-remains), which admitted it.

**Seen.** Records that were deleted just after a topic's first event were skipped with no error.

**Cause.** Worker 0 made a topic's first record some time later, and took the log's word for its start.

**Fix.** A worker publishes to a topic only once a cut has accepted its record. At first it asked for the record just after its first publication, which left a gap if it died then.
The record gets a note of its age at once, since another topic could otherwise take its place in a full ledger.

**Test.** `events_that_are_deleted_as_soon_as_their_topic_exists_count_as_lost` and `a_topic_has_its_record_before_its_first_event`.
The second replaces a gateway's test that was expected to fail. That one scripted events without a record, which no worker makes any more.

**Cost.** A topic's first events wait for a cut, for up to 0.4 s in an idle cluster.

**Limits.** While 4,096 other topics have events, a new one gets no record, and is published to without one.

**Still open.** An older copy of a topic still escapes a reader without a cursor if no cut has reported what it lacks, and the log has no note of its end.
