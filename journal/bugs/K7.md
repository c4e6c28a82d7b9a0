# K7: events that were lost at a topic's start counted as dropped

**Found** in [the journal](../dropped-events.md#what-remains), which admitted it.

**Seen.** Records that were deleted just after a topic's first event were skipped with no error.

**Cause.** Worker 0 made a topic's first record some time later, and took the log's word for its start.

**Fix.** A worker publishes to a topic only once a cut has accepted its record. At first it asked for the record just after its first publication, which left a gap if it died then.
The record gets a note of its age at once, since another topic could otherwise take its place in a full ledger.

**Test.** `events_that_are_deleted_as_soon_as_their_topic_exists_count_as_lost` and `a_topic_has_its_record_before_its_first_event`.

**A nearly current copy** of a topic also escaped, if no cut had reported what it lacked. Another worker's append then landed on the lost offsets, and both reported the same end.
Workers now also report how many events they have appended. Worker 0 adds those up since the topic was last at rest, and reports a loss if it has grown by less (`crates/cluster/src/worker/epoch/event_tally.rs`).
Each append's own offsets would show it sooner, but Kafka mixes the records of several producers. The test is `two_appends_on_the_same_offsets_show_a_loss`. This case was found by reading, and was not run on real processes.

**Cost.** A topic's first events wait for a cut, for up to 0.4 s in an idle cluster.

**Still open.** While 4,096 other topics have events, a new one gets no record, and is published to without one: `a_loss_before_a_topics_first_record_is_an_error` is expected to fail. Waiting for a place would stop its emitters for up to a day.
The sum misses a loss if at least as many repeats were appended since the topic was at rest. The embedded log's note of each topic's end still shows that one, unless it was put back too.
