# L18: one wrong clock deleted fresh events

**How it showed.** A clock that was ahead for a few seconds, on the embedded log's machine or on one Kafka broker, deleted events that were seconds old.

**Cause.** Both logs compared an event's time with their own wall clock. On Kafka the other replicas then adopted the leader's new start.

**Fix.** The embedded log measures ages in the time for which it has run, which it stores every 5 s, and never asks the wall clock.

On Kafka, topics of events have `retention.ms=-1`. Each event carries the cluster's time, and worker 0 trims the topics by it every minute. That time counts only as far as the worker's monotonic and wall clocks agree with it.
The retention is the topic's `delete.retention.ms`, which Kafka ignores for such topics. A topic that still has the settings of an earlier build is altered in the first pass. One whose operator has chosen a `retention.ms` is left alone.

No trim deletes a partition's newest segment. So a topic that has been empty for 30 s is lent to Kafka's own retention, and a publisher takes it back before the next event. It waits until each of the topic's leaders has learned of that.

**Test.** `a_wrong_clock_drops_no_event` in `crates/log/tests/log/bad_machine.rs`, and `only_the_clusters_time_drops_events` and `a_quiet_topic_keeps_no_bytes_and_is_safe_again_before_its_next_event` in `crates/log/tests/log/kafka_expiry.rs`.

**Cost.** Events do not age while the embedded log is stopped, and those that an earlier build stored start their retention again. On Kafka they are dropped only while workers run, which need the right to delete records.
Creating a topic needs Kafka 3.6, for the settings that keep a broker with a wrong clock from refusing events. Workers also need the right to configure these topics, and the first event after 30 idle seconds waits for a few more requests.

**A second fix.** A partition that got no more events kept its last segment for as long as another partition of its topic had events. A leader closes its segment before it checks a batch's producer, so a batch with a late timestamp and the producer epoch -2 closes it and is then refused, without taking an offset.
Followers never see that batch. So when a partition of a busy topic is empty and still has bytes, worker 0 offers one to its leader. If that is refused for the right reason, it has each follower elected and offers it one, and then has the old leader elected again. `a_quiet_partition_of_a_busy_topic_keeps_no_bytes` tests it.
That costs three elections, which are logged as warnings, and the rights to describe and alter the cluster. The old leader ends up as the preferred replica. A failed attempt is logged, and repeated after an hour.

**A third fix.** An operator's topic refused that batch, because Kafka 4 takes timestamps only an hour ahead by default. One with `LogAppendTime` ignored its timestamp, and one without a `delete.retention.ms` was never tried after a purge.
Now every topic with `retention.ms=-1` has its empty partitions closed. If its settings for timestamps are not ours, worker 0 first makes them so, and goes on in the next pass.
`a_purged_partition_of_an_operators_topic_keeps_no_bytes` tests all three kinds. The cost is that workers change those three settings in an operator's topic. Without the documented right to configure it, the bytes stay, and the log names the setting.

Purged events that came back after a restart are [W39](W39.md).

**Limits.** It rests on an order of checks that Kafka does not promise. A broker that took the batch would store an empty record, which gateways skip but other consumers would see.
One attempt gave a new topic a single partition, where any later event closes the old segment. It was undone, because it put a whole topic on one broker, and the case that first showed this bug could no longer run. An operator can still create such a topic beforehand.
Three more ways were weighed and not built. A transaction's marker would close the segment unseen, but it takes an offset, so every waiting reader's cursor would expire.
Removing each replica and adding it again leaves the partition with two copies meanwhile. A short loan of a busy topic brings back the loss that this bug was about.

**What those left open.** An event that is published at the very moment of a loan is exposed to a wrong clock until the next pass, a minute later.
And a quiet partition keeps its bytes after a purge, if the workers may not elect leaders, or may not configure an operator's topic that needs it. They log why. No test shows either.

**The last fix** replaced the loan, the elections and both logs' own expiry with [the cluster's own record](../dropped-events.md). No topic is ever left to a broker's clock. A filler record closes the last segment, and `purge` fails if the bytes stay.
The tests are in `crates/log/tests/log/kafka_erasure.rs` and `crates/cluster/src/control/topics.rs`, with `the_log_drops_no_event_by_itself_whatever_its_clock_says`. Those named above went with the code that they tested.

**Attacked,** before the last fix. An independent check tried a quiet topic on Kafka. It kept its bytes for good, against the guide's promise, which led to the loan. It then ran an idle replicated cluster with a retention of 20 s: the workers dropped the events after 100 s, no byte was left after 230 s, and the next event ended the loan.
Another ran the first case again with four partitions, and no event was lost.
A third attacked the second fix on three brokers. It emptied a partition 30 times beside a publisher, a reader and requests for the bounds. In some rounds an event came during the elections, or two workers acted at once.
Without a fault none of those requests failed, no event was missed or repeated, the leader was the same afterwards, and the slowest event took 0.14 s. The bytes also went over TLS with SASL, and by the next attempt after a broker was killed or frozen during the elections. Once they were gone, there was no further election.
By reading, it found that a failed attempt left a follower as the leader, that a topic which refuses the timestamp would have had an election every hour, and that a worker which may not see a partition's size would have done nothing, and said nothing. All three were mended before those runs, and have no test.
It tried such a topic by hand. Missing rights and a broker that takes the batch were not tried.
A fourth read the second fix, and found the two kinds of topic that kept their bytes without even a warning. The third fix covers them.
A fifth read the third fix. Without the rights, `purge` succeeds although the bytes stay, which the README now lists. No test shows it, since the tests' Kafka has no ACLs.
