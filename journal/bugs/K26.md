# K26: certificates expired unannounced or leaked for all, and workers trusted damaged bytes

**Found.** The documents admitted it.

**Seen.** After 825 days, new connections would fail without any notice.

**Cause.** Only the TLS handshake looked at the date.

**Fix.** Each process checks the certificates that it uses when it starts, and then every hour. It warns in their last 30 days. For a short-lived one it warns in the last quarter, which is after cert-manager would have renewed it.

**Test.** `the_warning_comes_a_month_ahead_or_in_the_last_quarter_of_a_short_life`, in `crates/link/src/expiry.rs`. It passed when nothing ever made the check, so `python/tests/test_certificates.py` now starts a cluster.

**Cost.** A dependency, `x509-parser`, and up to two sleeping threads.

## One certificate for all nodes

A leaked key took a new authority, for every client too. Now `credentials --renew` also signs a key for each folder in `private/nodes`, and both ends of a link refuse the keys in `revoked.pem`.
A signed list of serial numbers was the other option. But a renewal keeps the key and changes the number, and such a list needs the authority's key in an emergency.

**Test.** `one_node_is_revoked_at_both_ends_even_after_a_renewal`, in `crates/link/tests/links.rs`.

**Limits.** An open connection outlasts a revocation until either node restarts.

## Damaged messages and rows

We flipped one bit in a message between three engines, 300 times. That crashed an engine 53 times, and **changed the state in silence 147 times**. Without TLS, only TCP's 16 bits stood in the way.
Every message between workers now has a CRC-32C. A damaged one closes the link, and is sent again.

The new fuzz target `rows` edits a snapshot's entries, and runs a sale on what loads. Nothing had checked their form before its first use.
A load now refuses a malformed key, row, event or deferred call (`well_formed.rs`). A malformed reply counts as damaged, so its ID gets no answer.
A longer run also found that a large value of length 0 crashed the engine.

**Test.** `no_message_with_a_damaged_byte_is_delivered`, and `rows` in `testing/fuzz/tests/edits.rs`.

**Cost.** Four bytes and a checksum at each end for a message, and one more pass over each row that is loaded. Neither was measured.

**Still open.** A node with a valid key can forge a message with its checksum. Checking the form of each would not help: most of the edits above were well-formed, and only running the sender's work again could tell.
Such a node can also write to the log. `forged_messages_between_engines` is expected to fail.

The nodes of `up` share a key. Keys of their own would not help while all can read each other's files. `test_each_node_has_a_certificate_of_its_own` is expected to fail.
