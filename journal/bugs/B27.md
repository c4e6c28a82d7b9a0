# B27: four faults with a Kafka of one's own

They were found without scripts. The tests are in `crates/log/tests/log/kafka_topics.rs`, unless a row says otherwise.

| fault | fix | test |
|---|---|---|
| A topic setting that the brokers refuse or ignore was retried for ever. | The node stops, and names the setting. | A unit test in `kafka/topics.rs`, for an ignored setting. |
| With Kafka's default timeouts a frozen broker pauses calls for 9 to 11 s, where the README said 3. | The documents give that figure. | None. |
| Each topic cost each worker six threads. | A process keeps four producers for all its topics. | `many_topics_share_a_few_producers` publishes to 24 topics at once, and counts the clients' threads. |
| After one failed query, a purge assumed Kafka's defaults and waited 307 s. | The query is repeated for 5 s. | `a_frozen_broker_does_not_make_a_purge_wait_for_five_minutes`. |

**Limits.** No test has a broker refuse a setting, which takes a policy class of our own in Java. The two tests on real brokers came after the fixes, and have not been run without them.
