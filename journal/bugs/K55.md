# K55: a purge waits while standbys keep being loaded

**Found.** By the simulator, as [the check of the promises](../promise-check.md) describes.

**Seen.** Under pressure on memory, standbys were dropped and loaded again and again. Clean-up, and so a purge, then waits for up to two minutes.

**Cause.** Workers report only that they are loading, and not from which checkpoint. So worker 0 keeps the first load's checkpoint until no worker loads.

**Fix.** Each worker reports the checkpoint that it loads from, and the store is cleaned up to the oldest of those.

**Test.** The scenario `trimming_during_loads`. The two seeds that showed it, 17180135972 and 17180149479 with `--deletions`, had already begun to pass by chance.

**Cost.** An epoch's status has a few more bytes while standbys are loading.

**Limits.** A planned move still holds the clean-up at one checkpoint, since spares take no part in epochs.
