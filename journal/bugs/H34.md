# H34: a Ceph that was full of garbage stayed full

**How it showed.** 150 MB were rewritten for a while in a store of 1 GiB. The store filled with deleted objects, and never took a checkpoint again.

**Cause.** Deleted objects waited up to 20 s for the garbage collector. Collecting them takes writes, which a full Ceph refuses.
Compaction was also paced by the bytes that it read, overwritten values included. So the further behind it was, the longer it took to free anything.

**Fix.** Garbage is collected within about 3 s. If the store is full, one OSD's sidecar removes the garbage by force. If it still is full, the sidecar opens a reserve a step at a time, so that compaction and waiting deletions go through.
A step stays open until the store has shrunk below it. At first the reserve closed again after some seconds, and checkpoints then stopped for longer with every step.
An OSD's sparse file is now twice the nominal size, and counts as full at half. With a reserve of only 15%, the writes that had been waiting ran the OSDs out of space before Ceph noticed, and they aborted.
Overwritten large values no longer count towards compaction's pace, but only towards `--compaction-rate`. In one run each on a folder store and a starved machine, 200 MB were rewritten for 100 s. The store stayed between 550 and 830 MB, where before it grew to 1,100 MB and was still growing.

**Test.** `a_full_store_collects_its_garbage`, in `testing/infra/src/ceph/test_store.rs`. `the_reserve_is_open_for_as_long_as_it_is_needed` and `overwritten_values_delay_a_compaction_only_if_the_operator_limits_it` are beside the code.

**Cost.** A store that fills up can take more of the disk than `--store-gib`, at most twice as much. A store that exists already gets no reserve.
A compaction that is behind reads from the store in faster bursts. We did not measure what that does to latency.

**Still open.** Ceph cannot tell new data from the writes that free space, and nothing holds calls back while compaction is behind. So a load that writes faster than compaction can run at all can fill the reserve too, with objects that have not been deleted yet. The store then stays full.
To avoid it, give `--store-gib` room for what is rewritten as well.
`testing/known-bugs/rewriting-leaves-ceph-full.py` had checkpoints stop for over 30 s. In two runs since, on a starved machine, they stopped for at most 17 s, but the store had taken most of its reserve.

**Attacked.** An independent check tried to find a live object that would be removed by force, only by reading. Ceph shares parts only between copies of an object, and Epochwright has it make none.
A second check read the reserve's steps and the new pacing, and found nothing.
