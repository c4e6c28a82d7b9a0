# L31: the webhook skipped expired events

**How it showed.** A receiver was down for longer than the topic's retention. The webhook then posted later events without the expired ones. If it had no cursor yet, it did not even log that.

**Cause.** It answered `cursor_expired` by reading again without a cursor. And a reader without a cursor cannot be told of a gap.

**Fix.** `/v1/topics` gives the cursor before the oldest kept event, which the webhook saves before it posts anything. At a gap it stops, logs an error every 10 s and sets a metric.
`--accept-gap=CURSOR` lets it go on. The option names one gap, since a plain switch would stay in a service's configuration and accept all later ones.

**Test.** `a_webhook_stops_at_a_gap_although_no_event_was_accepted_yet` in `examples/payments/tests/cluster.rs`.

**Cost.** After a gap or a restore, a webhook needs an operator, and more events can expire while it waits.
