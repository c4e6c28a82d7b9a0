# W59: a woken worker brought purged events back

**Found** by an independent check of the log.

**Seen.** A worker was frozen and evicted, and a purge dropped a whole topic. When the worker woke, it published some of those events again, and readers got them.

**Cause.** Nothing fenced a publication. Repeats are harmless until their first copies are purged.

**Fix.** There are two fences, because Kafka can refuse nothing that a frozen producer has queued.

- *In the topic's record, for every log.* `purge` waits until a cut says that the topic has all events before some epoch, and records that epoch with the topic's ends. An older event beyond those ends can only be a repeat, and gateways skip it.
- *In the embedded log, for the bytes.* Each publication says how far its worker has read the control log without finding a later view. The log refuses it if the control log is trimmed beyond there, as it is after every purge.
  That needs no stored state. A number of the view in the log would have changed the replicas' formats.

**Test.** `purged_events_are_not_served_although_a_late_append_repeats_them` in the gateway, and `a_worker_that_has_missed_trimmed_control_records_publishes_nothing` in the log.

**Cost.** The protocol is 7. `purge --events` waits for one more epoch, and fails while the log does not take the topic's events.

**Still open.** On Kafka the repeat's bytes are stored until they expire, and Kafka's own consumers see it. The embedded log stores one that arrives during the purge. `/v1/topics` counts a skipped repeat.
A woken worker can also append one last cut and its outputs. No node accepts them, but their bytes stay until the next purge. A record keeps the fences of eight purges.
`a_repeat_of_a_purged_event_is_not_counted` is expected to fail. The other cases have no test.
