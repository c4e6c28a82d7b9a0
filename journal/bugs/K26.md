# K26: nothing warned before a certificate expired

**Found.** The documents admitted it.

**Seen.** After 825 days, new connections would fail without any notice.

**Cause.** Only the TLS handshake looked at the date.

**Fix.** Each process checks the certificates that it uses when it starts, and then every hour. It warns in their last 30 days. For a short-lived one it warns in the last quarter, which is after cert-manager would have renewed it.

**Test.** `the_warning_comes_a_month_ahead_or_in_the_last_quarter_of_a_short_life`, in `crates/link/src/expiry.rs`.

**Cost.** A dependency, `x509-parser`, and up to two sleeping threads.

**Still open.** All nodes share one certificate, which cannot be revoked alone, so a leak takes [a new authority](../../docs/operations/security.md#renewing-certificates). `test_each_node_has_a_certificate_of_its_own` is expected to fail.
Messages between workers and snapshot rows are not fuzzed.
