# W39: purged events came back when Kafka restarted

**How it showed.** After `purge --events` on `up --replicated`, a stop and a start, six purged events were served again to a reader without a cursor.

**Cause.** A trim only moves a partition's start, which a broker stores now and then in `log-start-offset-checkpoint`. Any Kafka can lose that in a crash, and the launcher removes the file before each start ([L11](L11.md)). Trimmed records then count again while their segment exists.

**Fix.** Each trim already had a durable note with the digest of its last record ([W7](W7.md)). That note now also names the topic's incarnation, which tells it from a note that is only made in advance.
A gateway starts no reader below such a note, and worker 0 repeats the trim in its next pass. A note counts only if the topic is the same, and still has a record with that digest at that place. So neither an older copy nor a new topic loses events to it.

**Test.** `a_trim_outlasts_a_restart_of_all_brokers` in `crates/log/tests/log/kafka_expiry.rs`. It also plants three notes that must not count. The first case was run again by hand: a new reader got eight events before the fix, and only the two unpurged ones after it.

**Cost.** Once Kafka has any consumer group, each request for events or for their number first asks the group's coordinator. While that cannot answer, the request gets `unavailable`. Streams that are open go on. Each pass of expiry asks once for each topic.
When 200 requests came at once on an overloaded machine, up to half got `unavailable`, where none had before. The question then got a deadline of its own, and in one more run none did.

**What that left open.** A trim has no such note if an earlier build made it, or if the nodes lack the right to the group. Nor does a note count if its record is damaged.
Other consumers of the Kafka topic see the records until the next pass, about a minute after the start. So may a stream that was already open, and had not reached them when they were purged.

**The last fix** replaced the notes with [the cluster's own record](../dropped-events.md). Gateways obey it, also in streams that are open, and no longer need the group's coordinator once a topic has a record.
The tests are `dropped_events_are_not_served_although_the_log_shows_them_again` and `an_earlier_releases_trim_counts_although_the_brokers_have_forgotten_it`.
Kafka's own consumers can still see trimmed records for a minute after a restart, but not after a successful purge, since their bytes are then gone.

**Attacked,** before the last fix. An independent check read it for old copies, new topics, restores, shared brokers, notes made in advance and equal digests. It found no way to hide or delete an event that was not dropped.
It also sent four requests a second to a gateway with the fix and to one without, while each bundled broker was killed and then frozen. Only a frozen coordinator made any fail: for 2.3 and 3.3 s, where none did without the fix. It did not time Kafka's default failover.
With ACLs it found two faults of the fix. A gateway that started without the right to the group answered 503 to every request for a topic that had events, because its question only timed out. And without the right to describe `__consumer_offsets`, each request took 4 s.
Both are mended. The refusal of the group comes only among the client's queued errors, so those are now read, and a refusal to describe the topic is not tried again.
No test shows this, only a run by hand with Kafka's `StandardAuthorizer`. Without either right or both, requests got 200, where the earlier build took 4 s or answered 503. Without the right to the group, `purge --events` dropped all that it was asked to, and warned.
A gateway without that right still waits 2.5 s for its first requests, and 0.2 s for each later one, since it asks whether the right has been granted.

A second check read the mend for missing rights. A node that was refused counts as lacking the right until the coordinator has once answered it within 0.2 s.
