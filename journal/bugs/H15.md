# H15: a replay needed far more memory than the first run

**How it showed.** Eight workers read 1.3 GB of large values in one epoch. After a crash, two workers of 1 GiB were killed for
memory each time that they replayed it.

**Cause.** A replay hands what it cannot finish to one worker. That worker asked for all the values at once, and kept every copy
and every write. The owners kept every value that they had fetched until the epoch ended.

**Fix.** A round of a replay brings the values that its first transaction lacks, and at most 32 MiB of others. The serial lane
drops the values that it has only read whenever 64 MiB have arrived. After 64 MiB of writes and of map entries, it gives those
entities back to their owners. An owner drops what it fetched for the lane as soon as it has sent it, after the first 64 MiB.

**Test.** `a_replay_holds_few_of_the_values_that_it_reads` and `one_worker_does_not_hold_all_that_a_replay_writes` in
`crates/engine/tests/limits.rs`.

**Cost.** Such a replay takes more rounds, and may fetch a value twice.

**A second fix.** What the unsaved epochs *write* was bounded only for each worker of the first run, so far fewer workers had no room for it. A recovery now [stores those writes as it goes](../saving-ahead.md).
`one_worker_recovers_more_unsaved_writes_than_it_has_memory_for` and the simulator's `--cramped` runs test that.

**Still open.** A redo takes one worker's output of one epoch whole, and needs about three times its size. With calls of 60 MB, an output can hold several, and a worker of 512 MiB then passes its limit.
`testing/known-bugs/replay-of-large-writes-on-one-worker.py` shows it: five runs stopped at 515 to 702 MiB. Such calls do that without a recovery too, since the first workers took 334 to 583 MiB.
A fix needs a bound on what one owner takes in an epoch, by its memory. The replay of an earlier release's crash, which has no outputs, also still holds all that it writes.

**Evictions.** A coordinator [no longer evicts live workers](../one-detector.md#room) if the state, with its unsaved values, exceeds the memory of the rest.

**Attacked.** An independent check tried writes instead of reads. One worker of 512 MiB passed its limit while it replayed 1.4 GB
that eight had written, 480 MB of it in one epoch.
