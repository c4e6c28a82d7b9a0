# H34: a Ceph that was full of garbage stayed full

**How it showed.** 150 MB were rewritten for a while in a store of 1 GiB. The store filled with deleted objects, and never took a checkpoint again.

**Cause.** Deleted objects waited up to 20 s for the garbage collector. Collecting them takes writes, which a full Ceph refuses.

**Fix.** Garbage is collected within about 3 s. If the store is full, one OSD's sidecar removes the garbage by force. The store counts as full at 85%, and if it still is, the sidecar raises that limit to 98% for 3 s, so that waiting deletions go through.

**Test.** `a_full_store_collects_its_garbage`, in `testing/infra/src/ceph/test_store.rs`.

**Cost.** A new store holds 85% of `--store-gib`, where it held 95%. A store that exists already keeps its limit until it is next full.

**Still open.** A store that is 98% full of objects that have not been deleted yet also refuses to delete them.
