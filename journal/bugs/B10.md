# B10: a read of 50 MB always got `retry`

**How it showed.** A read of one 100 KB field of 500 entities got `retry` every time on an idle cluster.

**Cause.** Its copies carried four more fields of each entity, which passed a worker's 128 MiB for reads.

**Fix.** That of [H21](H21.md).

**Test.** `copies_carry_few_values_that_are_not_read` in `crates/engine/tests/limits.rs` also sends the transaction as a read.

**Cost.** See H21.

**Attacked.** An independent check tried only reading the fix and running its test, and found nothing.
