# H69: `feed` stopped at a batch compressed with zstd

**Found** by an independent check of clients and connectors.

**Seen.** It warned for ever, and ran nothing behind that batch.

**Cause.** librdkafka was built without zstd.

**Fix.** It is built with all of Kafka's codecs.

**Test.** `a_follower_reads_every_message_or_says_why_not` sends a message with each.

**Cost.** None measured.
