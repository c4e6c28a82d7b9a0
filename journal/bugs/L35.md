# L35: `feed` skipped messages after a partition went back

**Found** by an independent check of clients and connectors.

**Seen.** After an unclean election, Kafka confirmed and kept 150 new deposits. Only 50 ran, and the feeder said nothing. It also skipped the deleted start of a topic that had been made again.

**Cause.** The cursor had only offsets, and a new consumer cannot see a truncation. A new topic was read from its oldest kept message.

**Fix.** The cursor has a hash of each partition's last message, with its time. Each new consumer must fetch that message first, or the feeder stops. A topic that replaces a known one is read from offset 0. "Offset out of range" now stops the feeder only if unread messages are deleted, or if it lasts for 10 s.

Leader epochs in the request IDs would let the feeder go on by itself. But those IDs are stored data, and a feed that lost its cursor would run everything again.

**Test.** `a_follower_reads_every_message_or_says_why_not`.

**Cost.** One more message is fetched for each partition on connecting. Going on takes an operator.

A first remedy, to go on from the cursor under a new name, failed its review: the cursor is a little behind, so other partitions' messages ran twice.

**Still open.** Nothing is compared for a partition whose last message Kafka has deleted, or that has had no message since a cursor of fb3f8a36. A feeder whose cursor is from before the lost messages does not notice either. New messages at offsets that have run are refused with `id_reused`, or count as run if they are equal.
