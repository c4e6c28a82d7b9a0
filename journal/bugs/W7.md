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

**Still open.** A topic that is replaced by an older copy of itself keeps its incarnation. A cursor beyond that copy's end gets 410 only
until the topic has grown past it.
