# W99: `accept-loss` could judge by an old state of the cluster

**Found** while looking for the cause of [one failure of its test](leads-log.md).

**Seen.** With a long control log, the command said that a topic had lost no events, and succeeded. Readers went on getting 503.

**Cause.** It began as soon as it had read the control log's oldest checkpoint, which need not know of the lost events.

**Fix.** It first reads the whole control log.

**Test.** `a_loss_is_accepted_although_only_the_end_of_a_long_control_log_shows_it`.

**Cost.** One more append.
