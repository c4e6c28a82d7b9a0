# L35: `feed` skipped messages after a partition went back

**Found** by an independent check of clients and connectors.

**Seen.** After an unclean election, Kafka confirmed and kept 150 new deposits. Only 50 ran, and the feeder said nothing. It also skipped the deleted start of a topic that had been made again.

**Cause.** The cursor had only offsets, and a new consumer cannot see a truncation. A new topic was read from its oldest kept message.

**Fix.** The cursor has a hash of each partition's last message, with its time. Each new consumer must fetch that message first, or the feeder stops. A topic that replaces a known one is read from offset 0. "Offset out of range" now stops the feeder only if unread messages are deleted, or if it lasts for 10 s.

Leader epochs in the request IDs would let the feeder go on by itself. But those IDs are stored data, and a feed that lost its cursor would run everything again.

**Test.** `a_follower_reads_every_message_or_says_why_not`.

**Cost.** One more message is fetched for each partition on connecting. Going on takes an operator.

A first remedy, to go on from the cursor under a new name, failed its review: the cursor is a little behind, so other partitions' messages ran twice.

**A second fix.** A feeder whose cursor was older than the lost messages, or gone, still took new messages for them. So did the documented way to go on. Now the cluster keeps the knowledge instead of the cursor.
Each message first *claims* its offset, with a call that changes nothing and names a hash of its time, key and value (`intake/offsets.rs`). The first claim wins, and that message keeps the ID of its offset. Any other gets an ID with its hash.
Putting the hash into every ID would have run all of fb3f8a36's messages again. One claim for each leader epoch would be cheaper, but cannot say which offsets a second feeder is about to use.

`a_message_runs_although_a_lost_one_had_its_offset` puts an old copy of Kafka's folders back, and publishes an equal and a different message. Without `--id`, each message now costs two calls and two stored replies.

**Still open. No fix is possible.** A message that fb3f8a36 ran has no claim, and its reply does not record the message's time. So an equal message at its offset looks exactly like it, and counts as run. A different one is refused with `id_reused`.
Compare two histories, in which that release has run a message and saved its cursor. In one, Kafka keeps the message. In the other, it loses it, and an equal one takes its offset.
The cursor has only offsets, and the cluster only a hash of the call, so both are the same. Nor does a later time or leader epoch on the message prove anything, since nothing recorded those of the first. Yet the message must run in one history, and not in the other.
`a_message_runs_although_an_earlier_release_ran_an_equal_one_at_its_offset` is expected to fail.

**Limits.** A cursor cannot notice that a partition has gone back if Kafka has deleted exactly the messages before it, or if the cursor is of fb3f8a36 and the partition has had no message since. Removing the cursor file is always safe.
