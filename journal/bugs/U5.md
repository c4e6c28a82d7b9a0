# U5: a corrupted OSD made `up` give up

**How it showed.** Once, after a full disk and a power cut, an OSD failed at every start. With the same seed, that did not happen again in 14 power cuts, but two OSDs had broken writes in their logs.

**Cause.** Nothing checked an OSD's database, so one that could not be opened was started again and again.

**Fix.** That of [L13](L13.md): such a disk counts as lost, and is refilled once the others hold everything.

**Test.** `damaged_osds_need_no_operator`, in `testing/infra/src/ceph/test_store.rs`.

**Cost.** None beyond that of L13.

**Still open.** The check does not read the objects' data. Damage there that makes an OSD fail at its start still needs its folder to be emptied.
