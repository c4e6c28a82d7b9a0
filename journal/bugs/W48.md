# W48: `purge` succeeded on a bucket that kept the data

**How it showed.** In a bucket with versioning, `purge` exited with 0 while old versions still held the deleted data.

**Cause.** There a deletion only adds a marker, and `purge` looked only at the current objects.

**Fix.** At its end, `purge` lists the versions of the store's objects and deletes the old ones. It leaves other objects alone. If it may not list versions, it deletes a name that does not exist, and the answer shows whether the bucket keeps any.
If it does, or if a version cannot be deleted, `purge` fails and names the right that it needs. Refusing such buckets would have been simpler, but would have left their users no way to purge.

**Test.** `only_the_old_versions_of_our_objects_are_removed` and `missing_rights_to_versions_matter_only_in_a_bucket_with_versioning` in `crates/snapshot/tests/stores.rs`. Both use a mock of S3.

**Cost.** A versioned bucket needs two more rights, and one request for each old version.
