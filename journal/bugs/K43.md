# K43: a late checkpoint makes the next one larger

**Found** in [the bulk load of a whole sale](../whole-sale.md#loading).

**Seen.** Parts grew to 330 MB for each worker, and the store collapsed four times.

**Cause.** A checkpoint holds all that ran while the one before it was stored. Copies of late uploads, tests and evictions then added load, and each new view began the checkpoint again.

**Fix.** Copies and tests [have a budget](../busy-store.md). A lone late worker is evicted only if a peer has passed a test of its size and [a survey](../partly-slow-store.md#the-survey).

**Test.** `a_single_slow_part_evicts_nobody`.

**Still open.** The only bound on a part is its worker's limit on unsaved writes, and all workers may store that much at once. We did not repeat the load.
