# W7: A cursor of another cluster or of a deleted topic skipped events

**How it showed.** A cursor was accepted by a new cluster on the same Kafka, and by a topic that had been deleted and made again. The stream
left out the events before its offsets, and looked complete.

**Cause.** A cursor named only the topic's name and the log, which on Kafka was the brokers' cluster ID and the prefix.

**Fix.** A cursor also names the cluster, by the hash of its secret, and the topic's incarnation. On Kafka that is the topic's ID. The
embedded log keeps a random number in the topic's folder. A cursor that does not match gets 410, and `purge --events` refuses it. An open
stream checks each second and before it ends, and breaks off.

**Test.** `a_cursor_of_another_cluster_on_the_same_log_has_expired` and `a_cursor_expires_when_its_topic_is_made_again` in the gateway's
tests, and the log's tests of `incarnation`.

**Cost.** Cursors are eight characters longer. One that was made before this fix gets 410 with a message that says so, and its reader must
start from the oldest kept event. The embedded log has a new request, and a new file for each topic. Each reader asks the log one more
question a second.

**A second fix.** A topic that is replaced by an older copy of itself keeps its incarnation. So each offset in a cursor now comes with a hash of the record before it, which the
gateway compares with the log's record when a request begins, and when an open stream connects to the log again. The tests are `a_cursor_expires_when_its_topic_is_put_back_from_an_older_copy`
and `a_stream_that_reconnects_to_its_log_goes_on_only_in_the_same_topic`. A cursor is nine characters longer for each partition. A request with a cursor reads one record of each partition first,
and `/v1/topics` reads the last ones, which took 50 to 110 ms on Kafka.

**A third fix.** A record that was dropped or damaged could not be compared, and the cursor was then believed. Now the embedded log keeps the hash of each topic's last dropped record, and a cursor
whose record is damaged gets 503 until the log is repaired. That costs its reader the later events for that time, unless it removes the hashes from its cursor. The embedded log has one more request, and one more file for each topic.
The tests are `a_cursor_expires_with_an_older_copy_although_its_last_event_is_dropped`, `a_cursor_is_not_believed_while_damage_hides_its_last_event` and `a_topic_remembers_the_last_event_that_it_has_dropped`.

**A fourth fix.** Kafka keeps nothing of a dropped record. So before each trim, its hash is committed as the metadata of an offset of the consumer group `PREFIX-events-dropped`, which goes back with the brokers.
The test is `each_partition_remembers_the_last_event_that_it_has_dropped` in `crates/log/tests/log/kafka_expiry.rs`. A trim first reads one record and commits one offset. A request whose cursor is at a partition's start asks for that offset,
which took about 0.1 s for each partition on a busy machine, and gets 503 if Kafka does not answer. Workers and gateways need the right to read the group, and workers that to read the topics. Without them they go on as before.

**A fifth fix.** Kafka forgets such an offset after `offsets.retention.minutes`, a week by default. So the worker that drops old events commits them again every hour.
In a topic with an operator's own `retention.ms`, it notes each partition's newest record every minute, if that has changed. The same test covers both. Each note takes one or two short-lived clients.

**A sixth fix.** A cursor had no hash for a partition whose events had all been dropped before its reader came, and the `end` of `/v1/topics` had none for an empty partition. After a return to an older copy, such a cursor skipped events.
Now both take the hash of the last dropped record. The test is `a_cursor_expires_with_an_older_copy_although_its_reader_came_after_all_were_dropped`.
A request without a cursor asks for that hash in each partition that has dropped events, four at a time. On Kafka that takes about 0.1 s, or some seconds if the group's broker does not answer.

**A seventh fix.** A cursor was still believed if the log had no note of its dropped record. It now gets 410, with a message that says why and how to go on unchecked. So that a reader that is up to date is not refused, notes are made in more cases:

- A trim on Kafka keeps its last record, and fails, until that record's note is stored. Only damage or a missing right to the group lets it go on without.
- A topic with an operator's own `retention.ms` keeps its last 100 notes, since Kafka may drop only the older segments.
- The bundled Kafka syncs the offsets of groups, and never expires them. Our topics already synced each record, so the only new syncs are those of notes and of other consumers' offsets.

A new reader's cursor says where a record was dropped without a note, with the mark `ffffffff`. It gets 410 if the log has a record there again.
The tests are `a_cursor_expires_with_an_older_copy_although_the_log_forgets_dropped_events`, which was expected to fail, and new cases in the tests of the fourth and sixth fixes.

The cost is a 410 for a reader that has missed nothing, if its last event is gone without a note. That takes missing rights, records that an operator deletes, a `retention.ms` that drops an event within a minute, two trims of one partition whose notes cross, or with an operator's brokers a week without workers, a clock that is a week ahead, or a power cut just after a trim.
On the embedded log it takes a record that was dropped while it was damaged or the disk was full. `purge --events` refuses such a cursor, and waits while Kafka takes no note.
`a_reader_that_has_missed_nothing_goes_on_although_the_log_forgets_its_last_event` shows that 410, and is expected to fail.

**What those left open.** A cursor with the mark `ffffffff` is believed if the whole log went back to an older copy, and that partition has since grown and been dropped to exactly the same offset.
Neither the cursor nor the log then knows anything of the record before it, so nothing tells this from a partition in which nothing has happened. Refusing it would refuse every cursor that a new reader of such a partition is given.
`a_cursor_expires_with_an_older_copy_although_nobody_ever_knew_its_last_event` shows it, and is expected to fail.

**The last fix** replaced the notes of both logs with [the cluster's own record](../dropped-events.md). The digest is in the same cut as the drop, so no drop lacks it for want of a right, of room or of a renewal.
The two expected failures are now ordinary tests, and the tests of the notes went with the notes. That file also says in which cases a start still has no digest.

**Attacked,** before the last fix. An independent check tried a cluster whose whole folder was put back from an older copy. A later cursor skipped 20 of 100 new events, and now gets 410.
`purge --events` refuses it too, where it would have dropped unread events. On Kafka it tried right and wrong marks, and a frozen broker.
A webhook whose cursor was made before these fixes posts all kept events again, logs why, and counts a gap. It skips none. That was only read.
Another put a whole replicated cluster back from a copy, let all four partitions grow to the offsets of a lost cursor, and purged them. The lost cursor got 410 and the new one 200. While a broker froze, the lost one got 503 or 410.
A third read the fifth fix, and found no way in which a renewed or early note expires a good cursor: a note is the hash of the record that the cursor's reader had there. It found the gap that the sixth fix closes.
A fourth read the sixth fix. A new reader's cursor still had no mark if there was no note, or if the log did not answer for one partition, and then skipped events that the older copy still kept. The seventh fix closes that.
A fifth attacked the seventh fix with a reader that was up to date. On the embedded log it got no 410 with cursors of the previous build, after two purges at once, a purge during which a gateway, a worker or the log was killed, an expiry or a crash.
On the bundled Kafka it got 410 after one broker's clock was eight days ahead during Kafka's check for old offsets, which deleted the notes. That Kafka now keeps offsets for good, and the test of the fourth fix checks the setting. Webhooks and restores were only read.
