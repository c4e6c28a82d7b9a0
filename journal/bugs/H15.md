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

**Still open.** What the unsaved epochs *write* is bounded for each worker of the first run, and stays with its owners until a
checkpoint has it. Far fewer workers may not have room for that, and then more must be started. A fix needs owners that can put
values in the store in the middle of an epoch. `testing/known-bugs/replay-of-large-writes-on-one-worker.py` shows it.
Two simpler ways would not do, so we have not built them. A checkpoint between the epochs of a replay does not help with one epoch, in which every worker may write 64 MiB.
A limit on the unsaved writes of all workers together comes too late for the same reason, and would let a whole cluster load data no faster than one worker.

We also read the code for a third way, and did not build it: a replay that keeps its large values in the worker's scratch folder. That would change no outcome, but only moves the peak to the first checkpoint after the replay.
A worker's part of a checkpoint is one object, which `Writer::encode` builds in memory and stores with one request, and preloads and mirrors rely on that object holding all the changes. So the values would all be in memory again,
unless they compress, as those of the script happen to. A redo holds its batches in memory in the same way. A fix therefore also needs checkpoints of several objects, which is a new format of snapshots.

**Evictions.** A coordinator [no longer evicts live workers](../one-detector.md#room) if the state, with its unsaved values, exceeds the memory of the rest. That does not help when the workers have died.

**Attacked.** An independent check tried writes instead of reads. One worker of 512 MiB passed its limit while it replayed 1.4 GB
that eight had written, 480 MB of it in one epoch.
