# W59: a woken worker brought purged events back

**Found** by an independent check of the log.

**Seen.** A worker was frozen and evicted, and a purge dropped a whole topic. When the worker woke, it published some of those events again, and readers got them.

**Cause.** Nothing fenced a publication. Repeats are harmless until their first copies are purged.

**Fix.** There are two fences, because Kafka can refuse nothing that a frozen producer has queued.

- *In the topic's record, for every log.* `purge` waits until a cut says that the topic has all events before some epoch, and records that epoch with the topic's ends. An older event beyond those ends can only be a repeat, and gateways skip it.
- *In the embedded log, for the bytes.* Each publication says how far its worker has read the control log without finding a later view. The log refuses it if the control log is trimmed beyond there, as it is after every purge.
  That needs no stored state. A number of the view in the log would have changed the replicas' formats.

**Test.** `purged_events_are_not_served_although_a_late_append_repeats_them` in the gateway, and `a_worker_that_has_missed_trimmed_control_records_publishes_nothing` in the log.

**A purge could still succeed while such bytes remained,** since the log stored a repeat that came during the purge, and a woken worker's last cut and outputs.

- The embedded log's fence now covers a worker's cuts and outputs too.
- `purge` first waits for the trim that closes that fence, and only then has the streams start new files.
- At its end it reads the topic behind its fences. It fails if a hidden repeat has no copy among the kept events, and so does every later run, until a cursor covers the repeat.
- A ninth purge dropped the oldest fence, so its repeats were served again. A fence now goes only once it hides nothing.

The test is `a_purge_fails_for_as_long_as_a_late_repeat_of_a_dropped_event_is_stored`.

**Cost.** The protocol is 8. `purge --events` waits for one more epoch, and fails while the log does not take the topic's events. Just after a change of view, a purge waits for one more trim, about 4 s.

**An attempt on Kafka that was undone.** The commit "Fence an evicted worker in its own Kafka client" let a worker send only within 15 s of seeing where the control log starts, and had `purge` wait that long after its trim.
We froze five of seven workers under load, purged the topic, and woke them. Two of the five still stored events, 8 and 2 of them. Without the fence, none of five did, so it showed no gain.
Such a check cannot reach the events that librdkafka already has when the process stops. Its `message.timeout.ms` would drop those, but one by one, so a later event could be stored before an earlier one.
That would break the order of an entity's events. And the check made every cut depend on one more kind of request.

**Gone** since [Kafka stopped being a log](../one-log.md). What was open until then: Kafka stores what a frozen worker sends after a purge has finished, until the next purge or until it expires. No gateway serves it, but Kafka's own consumers see the events.
Only transactions would fence that producer, and their markers take offsets, which the log needs without gaps. `kafka_refuses_a_worker_that_has_missed_trimmed_control_records` is expected to fail.
