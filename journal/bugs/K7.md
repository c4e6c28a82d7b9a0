# K7: events that were lost at a topic's start counted as dropped

**Found** in [the journal](../dropped-events.md#what-remains), which admitted it.

**Seen.** Records that were deleted just after a topic's first event were skipped with no error.

**Cause.** Worker 0 made a topic's first record some time later, and took the log's word for its start.

**Fix.** A worker that publishes to a topic of which the cluster knows nothing first asks whether it has ever had an event. If not, it requests a record that starts at 0, before it reports the publication.

**Test.** `events_that_are_deleted_as_soon_as_their_topic_exists_count_as_lost`.

**Cost.** Three more requests for a topic's first publication.

**Still open.** If that worker dies or its requests fail at that moment, the log's word is still taken: `a_loss_before_a_topics_first_record_is_an_error` is expected to fail. The worker should wait for the record before it publishes. An older copy of a topic still escapes a reader without a cursor if no cut has reported what it lacks, and the log has no note of its end.
Those events are then still in the workers' outboxes, but are published again only after a change of view.
