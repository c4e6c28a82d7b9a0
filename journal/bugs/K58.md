# K58: a move of the log into Kafka can be spoilt

**Found** by [a check of the default log](../default-log-check.md).

**Seen.** After two `move-log` commands had run at once, a third said that the copy differs from the old log. The old log stays intact, but the move needs another prefix. After a single command, the next one succeeded.

**Cause.** The embedded log takes a copied record only at its own offset. Kafka takes any append, so a second command writes the records twice. A broker's failure can misplace them too.

**Fix.** A broker takes an idempotent producer's batch only if its sequence number follows the last one. So every move acts as the same producer, and numbers each record by its offset (`crates/log/src/kafka/filler.rs`).
A batch that is late or repeated then changes nothing, as on the embedded log. librdkafka chooses those numbers itself, so the batches go over our own connection. Transactions were rejected, since their markers take offsets.

**Test.** `neither_a_second_move_nor_a_failed_broker_misplaces_a_record_in_kafka`.

**Cost.** The copy is not compressed, and has one batch in flight for each partition.

**Limits.** With settings for TLS or SASL that [our connection](H30.md) does not know, the copy goes through librdkafka as before. The final comparison then still reports a misplaced record.
