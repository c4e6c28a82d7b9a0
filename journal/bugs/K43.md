# K43: a late checkpoint makes the next one larger

**Found** in [the bulk load of a whole sale](../whole-sale.md#loading).

**Seen.** Parts grew to 330 MB for each worker, and the store collapsed four times.

**Cause.** A checkpoint holds all that ran while the one before it was stored. Copies of late uploads, tests and evictions then added load, and each new view began the checkpoint again.

**Fix.** Copies and tests [have a budget](../busy-store.md). A lone late worker is evicted only if a peer has passed a test of its size and [a survey](../partly-slow-store.md#the-survey).

**Test.** `a_single_slow_part_evicts_nobody`.

On one machine, four workers wrote 9 MB in 6 s to a store that took 300 kB a second. Their checkpoints took 3, 26 and 10 s, and nobody was evicted. We did not repeat the load on separate machines.

**Still open.** The only bound on a part is its worker's limit on unsaved writes, and all workers may store that much at once. An upload that is slower than 400 kB a second is begun again after a minute or more, so such a part may never be stored.
Smaller parts would stop commits on [a partly slow store](K32.md). Timeouts that grow would wait for minutes on a connection that an outage has left hanging. We built neither. The fix to try is to time an upload by its progress.
`an_upload_that_keeps_advancing_is_not_begun_again_for_ever` is expected to fail.
