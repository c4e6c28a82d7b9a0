# L18: one wrong clock deleted fresh events

**How it showed.** A clock that was ahead for a few seconds, on the embedded log's machine or on one Kafka broker, deleted events that were seconds old.

**Cause.** Both logs compared an event's time with their own wall clock. On Kafka the other replicas then adopted the leader's new start.

**Fix.** The embedded log measures ages in the time for which it has run, which it stores every 5 s, and never asks the wall clock.

On Kafka, topics of events have `retention.ms=-1`. Each event carries the cluster's time, and worker 0 trims the topics by it every minute. That time counts only as far as the worker's monotonic and wall clocks agree with it.
The retention is the topic's `delete.retention.ms`, which Kafka ignores for such topics. A topic that still has the settings of an earlier build is altered in the first pass. One whose operator has chosen a `retention.ms` is left alone.

**Test.** `a_wrong_clock_drops_no_event` in `crates/log/tests/log/bad_machine.rs`, and `only_the_clusters_time_drops_events` in `crates/log/tests/log/kafka_expiry.rs`.

**Cost.** Events do not age while the embedded log is stopped, and those that an earlier build stored start their retention again. On Kafka they are dropped only while workers run, which need the right to delete records.
Creating a topic needs Kafka 3.6, for the settings that keep a broker with a wrong clock from refusing events. Kafka never deletes a partition's newest segment after a trim, so a topic that gets no more events keeps the bytes of its last hour on disk, although it no longer serves them.
