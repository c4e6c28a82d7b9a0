# H102: a backup that lacked only replies restored a cluster that refused new IDs

**Found.** By a review of the fix for [L33](L33.md#mirrors).

**Seen.** An object of replies was overwritten with zeros, and a backup was taken. The original took every new ID, but the restored cluster gave `retry` to about half of them.

**Cause.** The hashes of the lost IDs were only in the object's mirror, and a backup copied only what was left of the object.

**Fix.** A backup puts all that a load needs back from the mirror into its file for that object (`backup/remains.rs`). That also covers rows.

**Test.** `a_backup_has_all_that_is_in_the_mirror_of_a_lost_object` fails without the fix. In the case on real processes, the restored cluster took all of 500 new IDs.

**Cost.** That file can be as long as the lost object, and a backup [reads it a few times](B59.md).
