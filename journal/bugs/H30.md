# H30: one broker that our nodes could not reach stopped all commits

**How it showed.** The link from Epochwright's nodes to one broker was cut. The broker kept its partitions, and nothing committed. Without the watchdog, the same happened when nobody could connect to it.

**Cause.** Kafka judges a broker by the heartbeats that it sends.

**Fix.** A client that cannot reach a leader for 3 s asks another broker to list an in-sync replica first, and to elect it (`crates/log/src/kafka/unreachable.rs`). No data moves, and the election is a clean one.
The replica that could not be reached goes to the end of the list, so nodes that are cut off from different brokers settle on the third.

**Test.** `partitions_leave_a_broker_that_only_clients_cannot_reach`, in `crates/log/tests/log/kafka.rs`.
`nodes_that_are_cut_off_from_different_brokers_settle_on_the_third` is beside the code.

**Cost.** The new order of replicas stays, so leaders can end up unevenly spread. That also happens to a dead broker, if your Kafka takes over 3 s to notice it.
If every broker is cut off from some node, a partition moves every few seconds.

**Still open.** It works only on listeners without TLS and SASL. librdkafka cannot reorder replicas, so the requests go over a plain connection of our own.
With TLS or SASL, nothing commits until you stop the broker or mend the link. No data is at risk.
`partitions_leave_a_broker_that_only_clients_with_sasl_cannot_reach` shows it, and is expected to fail.

**Attacked.** An independent check tried two nodes that are cut off from different brokers, by reading. They handed a partition between those two brokers for ever, and never tried the third. That is mended.
