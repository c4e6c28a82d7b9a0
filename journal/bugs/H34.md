# H34: a Ceph that was full of garbage stayed full

**How it showed.** 150 MB were rewritten for a while in a store of 1 GiB. The store filled with deleted objects, and never took a checkpoint again.

**Cause.** Deleted objects waited up to 20 s for the garbage collector. Collecting them takes writes, which a full Ceph refuses.

**Fix.** Garbage is collected within about 3 s. If the store is full, one OSD's sidecar removes the garbage by force. If it still is full, the sidecar opens a reserve for some seconds, a step at a time, so that compaction and waiting deletions go through.
An OSD's sparse file is now twice the nominal size, and counts as full at half. With a reserve of only 15%, the writes that had been waiting ran the OSDs out of space before Ceph noticed, and they aborted.

**Test.** `a_full_store_collects_its_garbage`, in `testing/infra/src/ceph/test_store.rs`.

**Cost.** A store that fills up can take more of the disk than `--store-gib`, at most twice as much. A store that exists already gets no reserve.

**Still open.** Ceph cannot tell new data from the writes that free space. So a load that goes on writing faster than compaction frees can fill the reserve too, with objects that have not been deleted yet. The store then stays full.
While the reserve is in use, checkpoints pause for some seconds at a time. In the run that first showed the bug, that still went on 90 s after the rewriting had stopped.
To avoid it, give `--store-gib` room for what is rewritten as well.
`testing/known-bugs/rewriting-leaves-ceph-full.py` shows checkpoints stopping for over 30 s.

**Attacked.** An independent check tried to find a live object that would be removed by force, only by reading. Ceph shares parts only between copies of an object, and Epochwright has it make none.
