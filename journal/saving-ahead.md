# A recovery saves ahead

**Problem.** Each running worker holds a bounded amount of unsaved writes. A worker that recovered for many held the sum, until the new view's first checkpoint, which it then encoded in one piece ([H15](bugs/H15.md)).
One worker with a limit of 512 MiB took 2,526 MiB to recover 1.2 GB.

## The rule

Before each round of a redo, a worker adds up the unsaved writes of the partitions that it has loaded. Above its limit, it stores the changes of the largest ones in an object, and drops them from memory.
The view's first checkpoint names those objects. A round may now also end within an epoch, since one epoch can hold a large output from every worker.

- **No format changes.** To readers and to clean-up, such an object is the output of a compaction. Nothing goes into the log, and no other worker needs to know.
- **A failure costs only time.** Until the first checkpoint is announced, the log has every write and the objects count for nothing. If the view ends before that, the worker drops those partitions, because the next view's snapshots lack what they no longer hold.
- **A swap never waits for it.** Promoted standbys do not count.

## The options

| | |
|---|---|
| Announce checkpoints between the epochs of a redo | Not built. It does not help within one epoch. Standbys and backups also rely on a checkpoint being one that its cut has asked for. |
| Limit the unsaved writes of all workers together | Not built. A whole cluster would load data no faster than one worker. |
| Keep large values in the worker's folder | Not built. It only moves the peak to the first checkpoint, and does nothing for rows. |
| **Save ahead** | Built. We had long thought that a checkpoint of several objects needs a new format. But a manifest may name any object that was stored before it. |

Our first limit was that of a running worker. An independent check pointed out that every worker is just above that while the store is full. A restart of the same workers would then have waited for the store, and served no reads.
So a recovery may hold twice as much. Fewer workers do wait for such a store.

## Measured

Four workers wrote with checkpoints an hour apart, and were killed. The new workers had a limit of 512 MiB. Each row is one run on an overloaded machine, so we give no times.
Every value was read back, and again after another crash, and three batches of IDs got their first replies.

| unsaved | recovered by | peak, MiB | objects saved ahead |
|---|---|--:|--:|
| 1.2 GB of large values | one worker, before this change | 2,526 | |
| the same | two workers, of which one was killed in the recovery | 349 | 95 |
| 176 MB of large values | one worker | 359 | 7 |
| 300,000 writes to rows with keys of 1,000 bytes | two workers, of which one was killed | 342 | 21 |

Those peaks are near 341 MiB because a worker keeps freed memory up to two thirds of its limit.

With the first limit, 4,450 seeds of the simulator's `--cramped` run passed. They had 7,911 saves ahead, and 38 crashes during one. Our first form of that run gave all workers the same small limit, and saved ahead only once in three seeds.

## What is left

One output is still read whole. With calls of 60 MB on eight workers, an output can hold several. One worker took 808 MiB for 1,440 MB of those. We then removed two copies of each output, and it took 593 MiB for 480 MB.
Those runs differ too much to say what that gained. [H15](bugs/H15.md) later bounded an output to one such call.

## An independent check

It read the code, ran nothing, and found no way to lose a write or to bring a deleted one back. It followed rounds that end within an epoch, a view that ends without a checkpoint, clean-up, purges and an upgrade's checks.
The simulator's check of a purge now also allows objects that were saved ahead after the purged checkpoint. Those hold only later writes, so the check is as strict as before.

It found that the first limit would have made an ordinary restart wait for a full store. A recovery above the present limit still needs a store that takes writes.
