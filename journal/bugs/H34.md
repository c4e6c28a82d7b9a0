# H34: a Ceph that was full of garbage stayed full

**How it showed.** 150 MB were rewritten for a while in a store of 1 GiB. The store filled with deleted objects, and never took a checkpoint again.

**Cause.** Deleted objects waited up to 20 s for the garbage collector. Collecting them takes writes, which a full Ceph refuses.
Compaction was also paced by the bytes that it read, overwritten values included. So the further behind it was, the longer it took to free anything.

**Fix.** Garbage is collected within about 3 s. If the store is full, one OSD's sidecar removes the garbage by force. If it still is full, the sidecar opens a reserve a step at a time, so that compaction and waiting deletions go through.
A step stays open until the store has shrunk below it. At first the reserve closed again after some seconds, and checkpoints then stopped for longer with every step.
An OSD's sparse file is now twice the nominal size, and counts as full at half. With a reserve of only 15%, the writes that had been waiting ran the OSDs out of space before Ceph noticed, and they aborted.
Overwritten large values no longer count towards compaction's pace, but only towards `--compaction-rate`. In one run each on a folder store and a starved machine, 200 MB were rewritten for 100 s. The store stayed between 550 and 830 MB, where before it grew to 1,100 MB and was still growing.

Nothing yet held calls back, so a load that outran compaction filled the reserve too. Now each worker compares what it stores with its live state. While that is over twice as much, plus 64 MiB, compaction must read three times what checkpoints write, and does not rest until it has.
If it is over 64 MiB behind at the next checkpoint, the cluster takes no input until it has caught up (`crates/node/src/worker/storage/backlog.rs`). Calls do not wait for a compaction that is failing, or that `--compaction-rate` limits.
Nor do they wait for over 10 s. The backlog is then forgotten, and they wait again only for a new one.
Delaying the checkpoint instead would free nothing, and the coordinators would evict the worker as stuck.
We rewrote 75 MB on a folder store whose syncs took 200 ms. Before, the store grew steadily, to 921 MiB after 45 s. Now it reached 739 MiB after 75 s, and was still growing. The longest pause in commits was 10.3 s, and 3% of the calls did not commit.
Without the limit of 10 s it had stayed under 440 MiB. With 150 MB in a Ceph of 1 GiB, no checkpoint took over 3 s, with the limit or without.

**Test.** `a_full_store_collects_its_garbage`, in `testing/infra/src/ceph/test_store.rs`. `the_reserve_is_open_for_as_long_as_it_is_needed` and `overwritten_values_delay_a_compaction_only_if_the_operator_limits_it` are beside the code.
The backlog has its tests beside the code, the scenario `compaction_is_behind`, and `a_writer_counts_its_garbage_until_the_objects_are_free`.

**Cost.** A store that fills up can take more of the disk than `--store-gib`, at most twice as much. A store that exists already gets no reserve.
A compaction that is behind reads from the store in faster bursts. We did not measure what that does to latency.

Sustained rewriting is slower once the store is mostly garbage, and some calls get `retry`. On a starved machine with a fast store, one run of 18 s committed 15% fewer profiles. A worker's epoch status has one more flag.

**Attacked.** An independent check tried to find a live object that would be removed by force, only by reading. Ceph shares parts only between copies of an object, and Epochwright has it make none.
A second check read the reserve's steps and the new pacing, and found nothing.
A third check found that input could wait for ever. A request to the store that hangs is not a failure, and a worker whose checkpoint is not being stored never says that it has caught up. A large backlog on a slow store had no limit either.
So the wait now ends after 10 s, whichever workers are behind. The end of the scenario `compaction_is_behind` fails without that.
The check then made a folder store's syncs hang during such a wait, on two workers. Commits resumed within 9 s, went on while the store hung, and nobody was evicted.
It did not run mass deletions, exports, moves, drains or workers that are short of memory during a wait. The limit depends on none of them. We did not run the benchmarks with the backlog.

## Stopping input before the store is full

**Seen.** All of that bounded the store only at about five times the live data, and not at all if it was slow. 450 MB that were rewritten in 1 GiB still filled the reserve for good. Ceph cannot tell new data from the writes that free space, and the workers did not know its size.

**Fix.** `up` gives the workers `--store-limit`, from the OSDs' real files. Each worker follows the store's size by listings and by its own writes. Input waits, without a time limit, while the store is crowded and something can still be freed. Compaction waits for clean-up in turn (`crates/node/src/worker/storage/room.rs`). Unsaved writes may take only a sixteenth of the store.

Counting only what the manifests name was rejected. Merged objects stay for seconds, or for a whole export, and at 100 MB a second they are most of the store. A bound of twice the live data for every store was rejected too, since it would stop commits on a slow store that has room.

**A first version failed** on the same case, with 1,600 MiB stored. It stopped input at 55%, but a checkpoint's object is free only when all its partitions are merged. So compaction copied all live data before it freed anything. The rule now leaves room for that copy.
The OSD also counted 300 MiB more than its objects. We took that for its database's log, which it allocates whole, and cut that log from 256 to 32 MiB.

With both changes the case held in one run of four minutes, on a debug build and a starved machine. An OSD's file reached 1,348 MiB, and the longest wait for a checkpoint was 6 s.

**Test.** `rewriting_never_takes_the_store_past_its_limit` runs real workers on a folder. The rules have their tests beside the code, and the scenario `store_is_short_of_room`.

**Cost.** In a store that small, rewriting goes only as fast as compaction, and calls get `retry` meanwhile. That run committed 1.2 GB. A worker of a crowded store lists it once a second.

**A review** took a folder past its limit, with batches of tiny calls that each rewrote 1 MB. Compaction stopped above 93%, to keep room for a backup's checkpoint, so calls waited for ever although the disk had room. That rule is gone. A store of 85 MiB that was given a limit of 64 then shrank to 15, and calls went on.

**Limits.** Live data of more than about 40% of the limit leaves no room to merge it.

## Bounding one epoch

**Seen.** Input stopped only between epochs, and nothing bounded what one epoch wrote. Deferred calls also went on writing after input had stopped. So such batches still passed the limit.

**Fix.** If the store's size is known, each worker lets runs and checks write half of its share of unsaved bytes in an epoch, and nothing while input waits for room (`crates/engine/src/commit/write_room.rs`). Younger transactions are deferred, as for a spent time budget. The oldest always finishes.
Only what a call writes beyond twice its arguments counts, and only from 512 bytes on. Input bounds the rest, and a deferred call's arguments are stored again in each epoch.

We had planned to carry the budget in the cut. That is not needed, since the plan already records who waited. So no format changes, and old logs replay as before.

**Test.** `no_epoch_takes_the_store_past_its_limit` is the former script on real workers, and samples the store every 20 ms. The store held up to 102 of 128 MiB. The script itself, which had failed before, now held 98. `an_epoch_writes_little_more_than_the_store_has_room_for` also replays.
The case on the real Ceph had been dropped for a weaker one on a folder. It is back as `rewriting_never_leaves_the_bundled_ceph_full`, with the same load and the same 30 s. In its first run, on a busy machine, 6,479 profiles committed in four minutes, with at most 3.4 s between checkpoints.

**Cost.** Only a run shows what a call writes, so one that waits runs again in each epoch, within its time budget, and gets `retry` after 128. With live data at 30% of the limit, such batches committed about 8 MB in each round of compaction and clean-up, which took 4 to 10 s. Without `--store-limit`, nothing changes.

**Limits.** One transaction may write 64 MiB whatever the limit is, so a store must have that much to spare for each worker.

With the bound on an epoch's writes taken out, `no_epoch_takes_the_store_past_its_limit` failed with 153 of 128 MiB.
