# L45: an accepted replay lost its events

**Found** by an independent check of the operator's tools.

**Seen.** A call had aborted under a version that was then lost. With `--accept-replay-through` it ran again and committed, but its event never appeared.

**Cause.** After each replayed epoch, a worker dropped the events that the cuts call published. Those cuts speak of the first run, whose events were others.

**Fix.** From the first epoch that differs, no event is dropped, so the new view publishes them all. Since [K18](K18.md), the case as it was found runs no call again. Only an earlier release's epochs are still replayed.

**Test.** The scenario `accepted_divergence_with_events`.

**Cost.** Those epochs' events can appear twice. The two runs' events may share a position and differ.

**Limits.** Say that the cluster crashes again before the accepted state has a checkpoint, and that the next replay agrees with the first run after all. Events that the first run had not yet published are then dropped, since the cuts between do not list them. We found that by reading.

**Still open.** By reading, a second crash before the first checkpoint can still drop those events. No test shows that.
