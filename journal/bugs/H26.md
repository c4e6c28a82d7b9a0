# H26: one endpoint's 404 stopped every recovery

**How it showed.** One of three S3 endpoints was a proxy that answered every request with a plain 404. Each worker that recovered stopped, and reported a missing object.

**Cause.** Any 404 was taken to mean that the object is missing, which is final. So no other endpoint was asked.

**Fix.** Only a 404 with S3's code `NoSuchKey` means that. Any other is a failure of that endpoint, also for a DELETE, which used to count as done.
Even that code counts only once the other endpoints have agreed, have failed, or are late.

**Test.** `only_s3_itself_can_say_that_an_object_is_missing`, in `crates/snapshot/tests/stores.rs`, and `an_object_is_missing_only_if_no_gateway_that_answers_has_it`, in `crates/snapshot/src/backend/failover.rs`.

**Cost.** A bucket that does not exist is now reported as an unavailable store, with the code `NoSuchBucket`, and nodes wait for it. A read of a missing object asks every healthy endpoint, and may wait 2 s for one that has just frozen.

**Limits.** An endpoint that wrongly says `NoSuchKey` is still believed if no other answers in time. Otherwise a store with one endpoint left could never say that an object is missing, and no new cluster could start on it.

**Attacked.** An independent check tried an endpoint that gives a well-formed `NoSuchKey` while another has the object. It was believed, so the other endpoints are now asked.
