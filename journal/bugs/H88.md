# H88: frequent views kept a worker that could not save

**Found** by the simulator, with seed 9101295 of `--stalls`.

**Seen.** The store refused one worker's writes. It was not evicted, and no checkpoint came for 30 s. Commits stop in the end without one.

**Cause.** Such a worker goes once it has held up a checkpoint for 14 s. But the load was uneven, so partitions moved every 12 s, and each new view began a new checkpoint and a new count.
Joins, releases and other workers' failures restarted it too. Those moves would also discard every checkpoint that takes over 12 s on a slow store.

**Fix.** A late worker that passes no test of the store keeps its count from view to view, until a checkpoint is announced. It gets at least 2 s in each. And no partition moves for load while the view's first checkpoint is in flight.

**Test.** `a_worker_that_cannot_write_goes_although_new_views_keep_coming`, `no_move_discards_the_first_checkpoint_of_a_view`, and the seed, as `moves_by_load_do_not_keep_a_worker_that_cannot_save`.

**Cost.** On a slow store, a move for load can come one checkpoint later.

**Limits.** A late worker that passes its small tests starts afresh after a join or a failure, since only the name of its last part may have been slow.
