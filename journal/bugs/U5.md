# U5: a corrupted OSD made `up` give up

**How it showed.** Once, after a full disk and a power cut, an OSD failed at every start. With the same seed, that did not happen again in 14 power cuts, but two OSDs had broken writes in their logs.

**Cause.** Nothing checked an OSD's database, so one that could not be opened was started again and again.

**Fix.** That of [L13](L13.md): such a disk counts as lost, and is refilled once the others hold everything.
That check does not read the objects' data, so after two starts in a row that ended within 20 s, it reads them all.

**Test.** `damaged_osds_need_no_operator` and `an_osd_that_keeps_failing_on_a_damaged_object_is_refilled`, in `testing/infra/src/ceph/test_store.rs`.

**Cost.** That of L13. An OSD that was stopped twice just after its start reads its whole disk at the next one.

**Attacked.** An independent check tried damage in the objects that an OSD reads at its start. The check of the database missed it, and the deeper one was added.
