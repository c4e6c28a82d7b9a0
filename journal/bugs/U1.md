# U1: PUTs carried no checksum

**How it showed.** Found by reading, and real: a body that was damaged on its way to S3 was stored and announced, and the log was then trimmed behind it.

**Cause.** The payload was left out of the request's signature, to save CPU time. The checksums of blocks find the damage only when it is too late.

**Fix.** Every PUT names the SHA-256 hash of its body in its signature, so the service refuses a body that differs, and the worker sends it again.

**Test.** `a_put_names_the_hash_of_its_body`, in `crates/snapshot/tests/stores.rs`.

**Cost.** The worker and the S3 gateway each hash every byte that is stored.

**Attacked.** An independent check tried no new case. It read the client's settings, which cover every PUT to every endpoint.
