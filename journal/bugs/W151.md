# W151: `purge` succeeded early if a listing was empty

**Found** by an independent check of the operator's tools, on real processes. Commit fb3f8a36 has it too.

**Seen.** One of two endpoints listed no object, as in [L48](L48.md). In three of four tries a purge succeeded while an export still held an object with the deleted key.

**Cause.** A purge waits until the replaced objects have left the listing, and believed any listing.

**Fix.** It believes only one that has the manifests by which it judges, as clean-up does, and with the same code. Otherwise it asks again at the next checkpoint.

**Test.** `a_purge_does_not_take_the_old_objects_for_deleted` failed before the fix.

**Cost.** A purge takes one more checkpoint whenever clean-up overtakes its listing.
