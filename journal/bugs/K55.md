# K55: a purge waits while standbys keep being loaded (open)

**Found.** By the simulator, as [the check of the promises](../promise-check.md) describes.

**Seen.** Under pressure on memory, standbys were dropped and loaded again and again. Clean-up, and so a purge, then waits for up to two minutes.

**Cause.** Workers report only that they are loading, and not from which checkpoint. So worker 0 keeps the first load's checkpoint until no worker loads.

**Still open.** No fix was tried. Workers could report their load's checkpoint, and worker 0 could then keep only the oldest of those.

**Test.** None. The two seeds that showed it, 17180135972 and 17180149479 with `--deletions`, now pass, although this code has not changed.
