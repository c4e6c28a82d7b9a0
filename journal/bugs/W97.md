# W97: after one accepted loss, a loss of older events was silent

**Found** by an independent check of the fix for [L32](L32.md).

**Seen.** A lone log lost events 20 to 24, which were given up. When it later lost 10 to 19 too, a stream ended as complete without them.

**Cause.** The log noted only where the last accepted gap ended.

**Fix.** It lists the accepted gaps, in the topic's file `gaps`.

**Test.** `a_loss_of_older_events_is_an_error_although_later_ones_were_given_up`.

**Cost.** None.

**Limits.** The earlier note is still read until the next `accept-loss`, and covers all before its offset.
