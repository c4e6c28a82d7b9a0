# H30: one broker that our nodes could not reach stopped all commits

**How it showed.** The link from Epochwright's nodes to one broker was cut. The broker kept its partitions, and nothing committed. Without the watchdog, the same happened when nobody could connect to it.

**Cause.** Kafka judges a broker by the heartbeats that it sends.

**Fix.** A client that cannot reach a leader for 3 s asks another broker to list an in-sync replica first, and to elect it (`crates/log/src/kafka/election.rs`). No data moves, and the election is a clean one.
The replica that could not be reached goes to the end of the list, so nodes that are cut off from different brokers settle on the third.
librdkafka cannot reorder replicas, so the requests go over a connection of our own (`crates/log/src/kafka/wire`). It applies the same settings for TLS and SASL, with the same OpenSSL.

**A second fix.** If the followers cannot connect either, the leader drops them from the in-sync set after `replica.lag.time.max.ms`, and then nobody can be elected. With a setting of 2 s, that came before the election in 2 of 7 runs.
A client now asks a broker for the setting, and waits at most half as long. It also tries all brokers at once, where each silent one used to cost a second, and one check now serves all of a process's topics.
A late publication of events starts that check too. Before, nothing moved the partitions of those topics. In 12 cuts on a busy machine, a call that was sent 1 s after the cut committed within another second.

**Test.** `partitions_leave_a_broker_that_only_clients_cannot_reach` and `partitions_leave_a_broker_that_only_clients_with_tls_and_sasl_cannot_reach`, in `crates/log/tests/log/kafka.rs`.
`nodes_that_are_cut_off_from_different_brokers_settle_on_the_third` is beside the code, as are the tests of certificates and of SCRAM. SCRAM is tested against its RFC's example.
Also there is `a_leader_gets_no_second_chance_if_it_would_drop_its_followers_meanwhile`.

**Cost.** The new order of replicas stays, so leaders can end up unevenly spread. That also happens to a dead broker, if your Kafka takes over 3 s to notice it.
With the bundled Kafka's settings, the wait is 1 s. While appends are late, a process connects to each broker twice a second.
If every broker is cut off from some node, a partition moves every few seconds. The feature `kafka` also needs the crate `openssl`.

**An attempt that was undone.** A node whose appends were overdue asked each broker to describe the partitions' producers, which waits for a sync in progress. If the same broker failed that twice, the node reassigned the partitions without it, and at once with it again. On Kafka 4.4, commits then went on.
But a partition had only two replicas between the requests. If the node died then, or another node reordered the replicas for an election, it kept two for good. No running node noticed, and no node could start until an operator added the third.
With three brokers, no order of requests avoids that: only a removal takes a replica out of the in-sync set, and there is no fourth to add first. Nor could another node safely finish the repair, since Kafka keeps no trace of a completed removal, and an operator's own removal looks the same.
The removal also deleted the slow broker's copy of confirmed records. That is worse than the bug, which loses no copy, and ends when the broker is stopped.

**Gone** since [Kafka stopped being a log](../one-log.md). What was open until then: A broker of your own Kafka with a slow disk slows or stops commits, and an election does not help: an append also waits for every in-sync follower, and one that catches up once in `replica.lag.time.max.ms` stays in sync.
With syncs of 10 s on a broker that had been restarted so that it led nothing, a call waited over 30 s. `testing/known-bugs/own-kafka-waits-for-a-slow-follower.py` shows it.
Replication throttles of 1 byte a second changed nothing, since Kafka applies them only to replicas that are not in sync. Unregistering the broker would take it from all other users of that Kafka. A reassignment was built, and undone.
A broker that nobody can connect to can also still stop commits until the cut ends, if no node manages an election within `replica.lag.time.max.ms`. That takes about 1.5 s if the nodes and the controllers are running.
`testing/known-bugs/unreachable-leader-is-alone-in-sync.py` shows it, with a setting of 2 s and nodes that are paused for 4 s. In that state we tried the admin API. Kafka answered an unclean election with "not needed", and held back a reassignment to the two followers.
Unregistering the broker let calls commit within a second. The nodes do not do that either.

**Other ways round a slow follower** were reasoned through, and not built. Kafka may elect any in-sync replica, so a record is safe only once all of them have it. A client must therefore wait for the slow one, or get it out of that set.

| way | why not |
|---|---|
| Append with `acks=1`, and count a record once the fast follower shows it | If the leader dies and the slow follower is elected, the other two cut that record off. |
| Raise `flush.messages` meanwhile | It applies to all three replicas, so a power cut could lose commits. |
| Append padding, so that the follower cannot catch up | It leaves the set only after `replica.lag.time.max.ms`, which is 30 s by default. |
| Go on in spare topics on the other two brokers | The log would have two replicas, and its offsets are Kafka's own, so that is a whole `move-log`. |
| Reassign its replicas to a fourth broker | That is safe, but there may be none. The nodes would also move data in your Kafka by their own guess of which disk is slow. |

**Limits.** If Kafka has ACLs, the nodes need the rights `Alter` and `Describe` on the cluster. Without them no client can move a partition, and without `DescribeConfigs` the wait is always 3 s.
Our connection knows the mechanisms PLAIN and SCRAM, and no OpenSSL engines or providers.

**Attacked.** An independent check tried two nodes that are cut off from different brokers, by reading. They handed a partition between those two brokers for ever, and never tried the third. That is mended.
A second check ran the test of TLS with SCRAM-SHA-256 and with SCRAM-SHA-512 against Kafka, and both passed. It read the checks of certificates and names, and found none weaker than librdkafka's.
A third found that late topics were moved one after another, with three requests each. Many topics of events could so keep the input topic waiting until its leader had dropped its followers, and after a timeout the next topic took a late answer for its own. One election now moves them all.
It then cut each broker's two ports, for clients and for controllers, twice under load and without the watchdog. A call that was sent 1 s after the cut committed within 6 s each time.
A broker of the bundled Kafka that stalls for 1 s can now lose its place in the order of replicas. Kafka replaces it after the same time, and never moves leaders back, so that adds no failover.
A fourth read the election for all topics, and found no fault. A fifth read the reassignment, found no sound way to close its gap, and undid it.
It also ran the first cases again. On a heavily overloaded machine, the one without the watchdog once had no commit until the cut ended, and lost nothing. That fits the open case above, but the cause was not confirmed.
