# H26: one endpoint's 404 stopped every recovery

**How it showed.** One of three S3 endpoints was a proxy that answered every request with a plain 404. Each worker that recovered stopped, and reported a missing object.

**Cause.** Any 404 was taken to mean that the object is missing, which is final. So no other endpoint was asked.

**Fix.** Only a 404 with S3's code `NoSuchKey` means that. Any other is a failure of that endpoint, also for a DELETE, which used to count as done.

**Test.** `only_s3_itself_can_say_that_an_object_is_missing`, in `crates/snapshot/tests/stores.rs`.

**Cost.** A bucket that does not exist is now reported as an unavailable store, with the code `NoSuchBucket`, and nodes wait for it.
