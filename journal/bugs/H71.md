# H71: `forward` stopped for ever on a topic that takes only small batches

**Found** by an independent check of clients and connectors.

**Seen.** With `max.message.bytes=32768`, a backlog of events of 300 bytes was refused as too large.

**Cause.** Batches had up to 64 KiB, and librdkafka never splits one.

**Fix.** Each such refusal halves the batches, down to single events.

**Test.** The end of `no_message_overtakes_one_that_kafka_refuses`.

**Cost.** Batches stay small until `forward` is started again.
