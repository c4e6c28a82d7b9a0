# W24: adding partitions to a Kafka topic broke the order of an entity's events

**How it showed.** After an operator had added partitions, a worker's next producer sent an entity's events to another partition. A reader could then get them before the earlier ones.

**Cause.** An event went to its group modulo the number of partitions that the topic had when the producer started.

**Fix.** A topic records the number of partitions that it had at its first event, and workers use only those. The number is in the topic's `min.cleanable.dirty.ratio`, which Kafka ignores for a topic that is not compacted.
So it is created and deleted with the topic. A topic of an operator or of an earlier build gets it before its next event.

**Test.** `an_entity_keeps_its_partition_when_partitions_are_added` in `crates/log/tests/log/kafka_topics.rs`.

**Cost.** Adding partitions no longer adds throughput. Create a wider topic beforehand. Workers need the right to configure a topic that an operator has created, even if it has its own `retention.ms`, and it takes no events until they have it.

**Limits.** An operator who removes the setting, or who adds partitions before this build has first written to the topic, still moves entities.
