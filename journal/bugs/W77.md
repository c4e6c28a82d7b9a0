# W77: a cursor from before a topic's first event passed over an accepted loss

**Found** by an independent check of the clients.

**Seen.** After `accept-loss`, a webhook posted an entity's sixth event without the first five, and without `--accept-gap`.

**Cause.** Such a cursor names no incarnation, and was bound to whichever topic had the name.

**Fix.** The topic's record remembers that it follows a loss, and such a cursor has then expired. `accept-loss` creates a missing topic, so that there is a record.

**Test.** `a_topic_that_has_lost_events_goes_on_only_when_an_operator_says_so`.

**Cost.** On Kafka, `accept-loss` needs the workers' rights if the topic is missing.
