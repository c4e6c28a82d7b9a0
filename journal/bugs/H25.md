# H25: one slow OSD disk stopped all commits

**How it showed.** With one OSD whose syncs took 3 s, no checkpoint completed, and calls were then refused.

**Cause.** Ceph judges an OSD by its heartbeats, and every write waits for all OSDs that are up.

**Fix.** Each OSD's sidecar times syncs on its disk. If none has taken under 400 ms for 4 s, and no other OSD reports a busy disk, it has the monitors keep its OSD down.
The OSD returns once its disk has been well for 15 s, and as soon as the others need it.

**Test.** `an_osd_stays_out_while_its_disk_is_slow_and_the_others_can_spare_it`, in `testing/infra/src/ceph/test_store.rs`.

**Cost.** Each OSD has a sidecar process, which syncs four times a second. While an OSD is out, new objects have two copies.

**Limits.** A store of your own in which every small write takes over 10 s still counts as down. Epochwright cannot take a disk out of such a store, and a store that is down costs only time.

**Attacked.** An independent check tried a disk on which no sync returns at all. Commits never paused, and checkpoints went on.
