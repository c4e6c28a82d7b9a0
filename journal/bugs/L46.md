# L46: a worker of the old cluster deleted a restored cluster's objects

**Found.** By an independent check of the operator's tools.

**Seen.** A cluster lost its log, and a backup was restored into its emptied store. One old worker was frozen meanwhile. When it woke, it deleted the restored cluster's objects, and 3,000 later commits were lost.

**Cause.** To [save requests](L33.md#mirrors), a repeated clean-up no longer read its checkpoint's manifests again. That read had also been the only proof that the store still held this cluster's checkpoints.
A restored cluster has the same secret, and counts its views on from the backup's, so its objects looked old.

**Fix.** Clean-up deletes nothing unless its listing has the objects with those manifests. That needs no request. It also covers a pause between the read and the listing, which reading again would not.

**Test.** `a_worker_that_has_outlived_its_cluster_deletes_nothing_of_the_next_one`.

**Cost.** If such an object is lost, clean-up waits for a later checkpoint, although the mirror has the manifest.

**Limits.** A worker that is frozen between a listing and its deletes still sends those. So the guide asks for another store unless every old worker has ended.
