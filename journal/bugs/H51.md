# H51: nodes took up a certificate that no node would accept

**How it showed.** An independent check replaced the authority as [the guide](../../docs/operations/security.md#renewing-certificates) says, and later ran `credentials --renew` in the old folder. The command succeeded, and every node loaded the result.
From then on no new connection worked, so commits stopped for good at the next reconnection. Copying in only `ca.pem`, or only a node's key and certificate, did the same. The guide promises that files which do not fit together are ignored.

**Cause.** A reload compared only the key with the certificate. A renewal signed with the key in `private`, and never looked at `ca.pem`.

**Fix.** A reload puts `node.pem` through the checks that a peer would make, at both ends of a link. If one fails, the node warns, keeps its old files, and tries again each second. A renewal makes the same checks before it writes anything.

**Test.** `a_certificate_that_the_authority_does_not_vouch_for_is_not_taken_up` and `a_renewal_by_an_authority_that_was_replaced_changes_nothing`, in `crates/link/tests/links.rs`.

**Cost.** A renewal needs `ca.pem` in its folder.

**Limits.** A node that starts has no older files to keep. It starts, and logs why its links fail. `gateway.pem` is not compared with `ca.pem`, because it may be a public certificate.

**Attacked.** An independent check took a running cluster through the three stages, then to an authority of its own with an intermediate certificate, and then trusted only the intermediate. It killed a worker after each step. Every reload was taken up, and calls committed.
