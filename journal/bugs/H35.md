# H35: a power cut while a store disk was being replaced stopped the monitors for good

**How it showed.** The power was cut after a new OSD had taken its place in Ceph's map, and before it had booted. The monitors then aborted at every start.

**Cause.** Ceph 16's health check asserts that no more OSDs are down than are in. With every OSD down, it counts a new one, or one that is out, among the first but not among the second.

**Fix.** A new OSD's weight is set before it first starts, which ends the state "new". A retired OSD now leaves the CRUSH map before it is marked out, and not after.

**Test.** `the_monitors_outlive_all_osds_while_one_is_new`, in `testing/infra/src/ceph/test_store.rs`.

**Cost.** One more request to the monitors for each new OSD.

**Attacked.** An independent check tried the case that first showed the bug, twice. The cluster came back with everything both times.
