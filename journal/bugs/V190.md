# V190: the public reached a function whose mark an upgrade had removed

**How it showed.** A new version removed two functions' marks, and made them return a secret. Under `up`, each anonymous watch of one got that secret, since every watch runs again after an upgrade.
A user's calls of the other got it for 0.7 s. On separate machines that would last until the last gateway was replaced.

**Cause.** Only gateways check marks, and an old one checked its own version's.

**Fix.** While the view's workers run another version, a gateway gives the public `retry`, for reads that were waiting too, and ends their watches. It gives no cacheable read to anyone.

A check in the workers would cost no pause, but they do not know a caller's roles, and a shared run is made in only one caller's name.

**Test.** `the_public_gets_nothing_from_a_version_whose_marks_the_gateway_does_not_know`, in `crates/gateway/tests/http/watches.rs`.

**Cost.** At every upgrade the public waits until it reaches a new gateway, whether or not a mark has changed. If views had a hash of the marks, it would wait only when one has. That changes a stored record, and was not built.

**Still open.** A call that was accepted before the handover, and waits in the log, runs in the new version. Its user gets the reply.
