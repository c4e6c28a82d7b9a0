# W24: adding partitions to a Kafka topic broke the order of an entity's events

**How it showed.** After an operator had added partitions, a worker's next producer sent an entity's events to another partition. A reader could then get them before the earlier ones.

**Cause.** An event went to its group modulo the number of partitions that the topic had when the producer started.

**Fix.** A topic records the number of partitions that it had at its first event, and workers use only those. The number is in the topic's `min.cleanable.dirty.ratio`, which Kafka ignores for a topic that is not compacted.
So it is created and deleted with the topic. A topic of an operator or of an earlier build gets it before its next event.

**Test.** `an_entity_keeps_its_partition_when_partitions_are_added` in `crates/log/tests/log/kafka_topics.rs`, and `settings_that_could_not_be_read_are_not_replaced` in `crates/log/src/kafka/events/expiry.rs`.

**Cost.** Adding partitions no longer adds throughput. Create a wider topic beforehand. Workers need the right to configure a topic that an operator has created, even if it has its own `retention.ms`, and it takes no events until they have it, or the operator sets the number. Their logs say which value. An operator's own ratio is replaced.

**Limits.** An operator who removes the setting, or who adds partitions before this build has first written to the topic, still moves entities.

**Attacked.** An independent check created 40 topics from four publishers, while brokers paused for 150 ms in turn. Once a publisher asked a broker that did not know the topic yet, and got no settings.
It would have taken the number for missing, and replaced all settings by that one, including `flush.messages` and `min.insync.replicas`. Settings that could not be read are now never replaced.
An operator's own ratio, and workers without the right to configure, were only read.
