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

**A third fix** is for calls that each write tens of megabytes. An output could hold several, and they took a worker of 512 MiB past its limit with or without a recovery.
A worker now takes one *huge write* in an epoch, from all lanes together, and none while any worker has too much unsaved. That alone was not enough. These are peaks in MiB with calls of 60 MB, from single runs on a very busy machine:

| | 2 workers | 8 workers | one recovers for 8 |
|---|--:|--:|--:|
| Before | 788 | 1,144 | 515 to 702 |
| One huge write in an epoch | 541 | | |
| Later calls of that function wait without a run, and large blocks go back to the system when they are freed | 391 | 487 | 571 |
| **A redo also saves ahead before a huge output** | | | 463, 459 |

At first every later call of the function waited. A review found that thousands of small ones were then shed, so only 256 in an epoch now wait without a run.

The tests are `an_owner_takes_one_huge_write_in_an_epoch_from_all_lanes_together` and the one after it. Only the script below, given `512`, shows the returned blocks and the saving ahead.

Such calls are now much slower on small workers, since each waits for a checkpoint and may get `retry`. Eight workers of a development build finished 10 of 24 in 33 s. A release build had finished 23, far beyond its limit.

**Still open.** One such call still needs 300 to 400 MiB beside what a worker needs anyway, as it is in the state, an output and a checkpoint at once. So a worker of under 512 MiB passes its limit,
which `testing/known-bugs/replay-of-large-writes-on-one-worker.py` shows at 320 MiB. Calls that also read that much, or write it on another worker, were not measured.
The replay of an earlier release's crash, which has no outputs, also still holds all that it writes.

**Evictions.** A coordinator [no longer evicts live workers](../one-detector.md#room) if the state, with its unsaved values, exceeds the memory of the rest.

**Attacked.** An independent check tried writes instead of reads. One worker of 512 MiB passed its limit while it replayed 1.4 GB
that eight had written, 480 MB of it in one epoch.
