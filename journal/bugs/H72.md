# H72: an S3 listing that ended with an empty token began again

**Found.** By reading the code. The test below confirmed it.

**Seen.** A service that ends its last page with an empty `NextContinuationToken` was asked for another page with that token, which means the first.

**Cause.** Any token counted as one.

**Fix.** An empty token is none. A page that says that it is truncated and has only that is a failure of its endpoint.

**Test.** `an_empty_continuation_token_does_not_begin_the_listing_again`, in `crates/snapshot/tests/stores.rs`. It fails without the fix.

**Cost.** None.
