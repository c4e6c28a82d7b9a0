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

**Beside 4,096 other topics with events,** a new one got no record, and was published to without one. A ledger of any fixed size has that case, so now its events wait for a place, like those of a topic that the log refuses.
A topic whose events had all expired could also lose its place although it had just got new ones. Worker 0 no longer makes such a change.
The tests are `a_topic_gets_no_event_until_the_ledger_has_room_for_it` and `a_record_does_not_know_of_events_that_are_unpublished_or_beyond_its_ends`.

**Repeats made up for what a copy lacked.** An append whose answer was lost was stored twice, and counted once. After an append that took several attempts, a worker now reads the topic from just before where it had reached, and counts the copies (`crates/node/src/topics/repeats.rs`).
`a_repeat_does_not_make_up_for_an_event_that_an_older_copy_lacks` puts a copy back, and drops one answer in a proxy.

**Expired events came back** if their topic gave up its place before the log was trimmed, as when worker 0 stopped between the two steps. Nothing remembered the drop then. A review found that by reading.
Whoever removes a record now trims the log first. The removal names the record that was trimmed, so it is not made if that has changed. `expired_events_do_not_return_when_their_topic_gives_up_its_place` failed before the fix.

**Cost.** A topic's first events wait for a cut, for up to 0.4 s in an idle cluster. Beside 4,096 others they wait until one of those has no events left, and later calls that emit to that topic get `retry` meanwhile.
An append that was repeated is reported one read later. A topic that takes another's place waits for that one's trim.

## Appends that nobody counts

**Seen.** Nobody counts an append whose worker's view ends before it is answered. So a loss escaped if such appends filled the whole gap, in 4 of 4 runs.

**Options.** The next view cannot count them: it finds copies of its events before the reported end, but those are also there if they were stored in time and only their answer was lost.
Telling the two apart would take a digest of each append in the cuts. With Kafka gone, the log itself can refuse instead.

**Fix.** Each append says how far the cuts have reported its topic to reach, and the log refuses it if the topic is shorter. The worker reports the loss, and appends once a cut has that report.
A topic can go back only while the log is stopped, so the log looks once for each connection and topic.

**Test.** `an_older_copy_takes_no_event_from_one_who_knows_of_more`. The script that showed the case on real processes held in 2 of 2 runs, and is gone.
`an_append_whose_worker_dies_before_its_answer_hides_no_lost_event` replaces it. Only the log's refusals reach its worker, which dies once its append is stored.

**Still open** for events that no cut had reported when the next append began, which are those of the last moments before the log stopped. They still depend on the count above.
The log's note of each topic's end shows such a loss too, unless it was put back with the topic. No test shows this rest.

**Gone** since [Kafka stopped being a log](../one-log.md). What was open until then: a Kafka broker that restarts can forget a trim whose segment it has not deleted yet. If the topic has given up its place beside 4,096 others by then, no record hides those events.
No fix was built. The record would have to stay until the segment is gone, and a new topic's events would wait for that long.
`nor_are_they_once_their_topic_has_given_up_its_record` in `crates/gateway/tests/http/events.rs` was expected to fail. Its log was a model that forgets a trim. We did not run the case on Kafka.
