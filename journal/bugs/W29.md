# W29: another cluster's snapshot object passed for this one's

**How it showed.** An independent check gave two clusters the same calls, with a deposit of 100 in one and 101 in the other. It then copied the second's older objects over the first's.
The first started without a word, and said that the balance was 101.

**Cause.** A block's checksum covered its object's name and its offset. Names are made of counters, so every cluster uses the same ones, and similar calls give the same offsets.
Only the newest manifest said who had written it.

**Fix.** Each writer has a *salt* of 32 bits, from the cluster's secret and its own incarnation. It goes into the checksum of every block of a segment, and the manifest records it with the object's name.
So an object of another cluster, or of a copy of this one, is damage like any other. So is whatever its parity would make of our bytes.

**Test.** `no_part_of_an_object_of_another_cluster_or_of_a_copy_is_believed`, in `crates/snapshot/tests/snapshots/identity.rs`.

**Cost.** Snapshots and backups have format 11. Format 10 is still read, but earlier builds refuse the new one by name. A manifest has five more bytes for each segment and object.

**Limits.** Nothing in an earlier build's object says who wrote it. Two such objects can be mixed up until compaction has rewritten them.

**After a restore.** A restored cluster counts its views on from the backup's, so it can give an object the name of one that its original backed up later. The backup guide therefore prefers a copy that was made since the restore.
By reading, a wrong choice gives no wrong answer: that object has another writer's salt, which is the case of a copy in the test above.

**Attacked.** An independent check ran a cluster from a folder of 40d9e87, with kills, a purge, and a flipped bit in every object. It restored a backup of each format and a mixed one, and crashed each restored cluster.
All 1,500 balances were right every time, and the scrub repaired an object. It only read that no checksum is computed from a name without its salt, in mirrors, backups and repairs. It ran no S3 store.
