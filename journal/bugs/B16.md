# B16: an upload that arrived after a purge stayed until the next checkpoint

**How it showed.** A frozen worker, or a slow network, can deliver an object with deleted data after `purge` has succeeded. In an idle cluster, it stayed in the store for half a minute.

**Cause.** Clean-up ran only after a trim, and an idle cluster takes a checkpoint only every 30 s.

**Fix.** Worker 0 repeats its last clean-up after 5 s without a trim. That is safe, since what a clean-up deletes does not depend on when it runs.

**Test.** `an_upload_that_arrives_after_a_purge_is_deleted_although_the_cluster_is_idle`, in `examples/larkspur/tests/cluster/purge.rs`.

**Cost.** An idle cluster lists its store and reads its manifests every 5 s.

**Limits.** The upload itself cannot be prevented. Its bytes are in a frozen process or in the network, where no command reaches them. A worker can freeze after any check that it makes, and a plain PUT cannot be refused in advance.
A purge cannot wait for that worker either, since it cannot tell it from a dead one. A stopped cluster deletes the object once it runs again.

**Attacked.** An independent check put such an object into an idle cluster that had just recovered from a crash, and it was gone after 4 s. The guide to deletion has always made this exception, so no promise became weaker.
