# W65: `forward` let events overtake one that Kafka refused

**Found** by an independent check of the connectors.

**Seen.** An entity's first event was too large for the topic, and its later ones arrived before it.

**Cause.** The order rested on the idempotent producer's sequence numbers. But a broker accepts any number from a producer that it does not know in that partition, and each retry made a new producer.

**Fix.** Each batch first sends the first message of every key, and waits for those. The broker then knows the producer in every partition that the rest go to, and refuses a gap. One message at a time for each key would cost a hot entity a round trip for each event.

**Test.** `no_message_overtakes_one_that_kafka_refuses`.

**Cost.** Up to two round trips for a batch instead of one.
