# W151: `purge` succeeded early if a listing was empty

**Found** by an independent check of the operator's tools, on real processes. Commit fb3f8a36 has it too.

**Seen.** One of two endpoints listed no object, as in [L48](L48.md). In three of four tries a purge succeeded while an export still held an object with the deleted key.

**Cause.** A purge waits until the replaced objects have left the listing, and believed any listing.

**Fix.** It believes only one that has the checkpoint by which it judges, or a later one. Otherwise it asks again. The first fix wanted that very checkpoint, which caused [H110](H110.md).

**Test.** `a_purge_does_not_take_the_old_objects_for_deleted` failed before the fix.

**Cost.** A purge waits for as long as its listings come from such an endpoint.
