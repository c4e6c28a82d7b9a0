# L42: `accept-loss` dropped events that came after the loss

**Found** by an independent check of the log.

**Seen.** Of a topic's 40 events, 30 were purged. A copy with 10 was put back, and 30 new events followed it. After `accept-loss`, readers got only the last 10 of those.

**Cause.** The command kept the topic's recorded start, so that purged events stay purged. But the offsets before it had been used again.

**Fix.** It keeps that start only if the record before it has the recorded digest. Otherwise it reads up to there, and starts after the last event that is older than [the newest purge's fence](W59.md).
It also keeps the fences, which it used to drop, so that hidden repeats stay hidden.

**Test.** `an_accepted_loss_keeps_new_events_at_the_offsets_of_purged_ones`.

**Cost.** The command may read the whole copy.

**Limits.** Events in such a copy that had only expired are served until they expire again. So are those that an earlier release purged, since it left no fence.
