# New copies from peers

## The problem

Every new standby was loaded from the store. On VMs with Ceph, stopping 48 of 96 workers under the sale took 140 s, with 37M entities. A zone that came back needed 52 s to rejoin, since it loaded from a store that was still degraded.
A load also needed a checkpoint of the present view, and every output since. So while the store was down, a lost standby stayed lost. The aim is a move in 20 s, with no refused call.

## What a peer sends

| option | |
|---|---|
| A standby, held at an announced checkpoint | Our first design. Not built: while the store is down that checkpoint is older than the feeds' five seconds, which is just when copies matter. |
| The state at the checkpoint, and the writes since, for a redo | Not built. The source would have to compute that state from its before-images without changing itself. |
| Rows read in slices while they change, and then those that changed | Not built. It would serve owners of any size, but needs a cursor that survives page splits, merges and moves to the disk. |
| **The partition as it is: a snapshot's entries, and its before-images** | Chosen. The copy is at a recent epoch, and knows what the store lacks, so checkpoints and clean-up are unchanged. |

A standby is lent to another thread and stands still meanwhile, so its engine does no work. A promotion recalls it after at most one row.
An owner cannot stand still. It reads a partition of up to 4 MiB itself, with its savepoints, and the receiver takes back what is not accepted. That covers a small cluster after a failure.

A replica keeps its contents and collects writes until its copy arrives, so a failed copy costs nothing. The store's path remains for large partitions, upgrades and recoveries. So nothing could be deleted but the wait for a checkpoint, where a peer answers.

## On one machine

Twelve workers, each its own machine, ran the sale at 10,000 calls a second with 3.4M entities. The store was an S3 in memory, with 30 ms for a request and 20 MB/s in all. The host's load average was 70 to 115. Each figure is one run, before the pacing below.

| seconds, and the MB that were read from the store meanwhile | before | after |
|---|--:|--:|
| 12 workers to 6 | 5.2, 85 | 2.8, 36 |
| 6 to 12 | 40.1, 523 | 5.9, 64 |
| a zone returns after 21 s frozen | 36.8, 482 | 5.3, 72 |

Neither run refused a call. After the change no worker loaded a standby, so those reads are the compactions'. The returning worker whose log we read had its 257 copies after 1.6 s, and the rest was its probation.

## On 96 workers

The sale ran at 250,000 calls a second on twelve VMs, with partitions of 0.3 to 0.5 MB when compressed. That is less state than in the run of 140 s, and we did not repeat that run with the old build.

| | 96 to 48 | 48 to 96 | |
|---|--:|--:|---|
| 64 MB/s for each worker | 3.3 s | 13 s | **The growth stopped nearly all commits for 4 s, and a million calls were refused.** |

We had kept the store's rate. But eight workers share a machine, and six machines that all owned partitions sent 1.6 GB in 5 s. Commits came back when the copies ended. Each new subscription also asked its owner for all outputs since the checkpoint, at no limit.
Two changes followed, which we did not measure apart:

- **A machine that is in the steps sends or gets 1 MB in the time of one epoch,** shared among its workers. So longer epochs slow the copies. Machines that stand by still copy at the full rate.
- **A replica that expects a copy subscribes only to new outputs.** It asks for the old ones if it has to turn to the store.

## What is tested

The simulator's `--copies` found ten of eleven planted bugs within 150 seeds. It did not find the one that forgets unsaved large values in three minutes, and the engine's test of images does.

Someone else checked the edits to older tests. No limit was loosened, apart from the fault test below.
Three transcripts decline copies, since they test the store's path. Four were recorded again, and expect the same outcomes with copies.
Odd seeds decline copies too, so each path has only half of a run's seeds. The kind of poison also goes by the seed's last bit, so only `--copies` has copies beside the poison that kills before a reply.

## What went wrong

- **A load had also shown that the store was whole.** A move could now end the view in which workers were saving again what the store had lost. So no move is ready while a member reports such a loss.
- **That rule found an older bug,** in a seed of the simulator. A worker that stood by never heard that the store was sound again, and reported a loss for ever.
- **The first version loaded from the store in many small batches,** as peers declined one partition after another. A load now waits until they have been asked for all.
- **A fault test failed, and we turned copies off in it.** That hid [an older bug](bugs/B12.md#it-came-back), which copies do not make worse. The test has them again.
- **A first fix of [K66](bugs/K66.md) left a newcomer out until the move ended,** and so for ever behind one that was stuck.

## What remains

- **A team whose machines are all late is not mended.** A planned view could swap one of them with a prompt machine of the same zone that stands by. That is a new home view and two machines' worth of copies, and we have not measured whether it pays.
- **A worker must reach the store to become a member,** since every checkpoint needs its part. While the store is down, one that returns only holds copies, for which a failover can take it back.
- **An image is whole in memory on both sides,** so a partition of over 128 MiB comes from the store.
- **Each partition is a round of six thread wake-ups.** On the crowded host that was 6 to 15 ms, which bounds a move of many small partitions.
- **A restart no longer shows that a partition can be loaded.** The audit and the scrub still do.
