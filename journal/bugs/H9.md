# H9: a leftover worker of another cluster stopped this one

**How it showed.** A worker of an old cluster went on dialling an address that a new cluster's worker had taken. The new worker took its frames, and later hung or panicked. Another sent heartbeats with a higher view number to the new coordinators, which then evicted nobody.

**Cause.** A peer's handshake did not say whom it was for. Coordinators took any higher view number as a sign that they were behind.

**Fix.** A peer's handshake names the incarnation that it wants, which is random and known only from a view. Any other process refuses it. A heartbeat has a fingerprint of the worker's view, and a spare counts only if that is the coordinator's view. Only a member can show that a coordinator is behind. None of this relies on the cluster's secret alone, which a restored cluster shares with its original.

**Test.** `a_worker_of_another_cluster_neither_joins_nor_delays_an_eviction_or_a_start`, and `a_peer_that_dials_an_earlier_process_at_this_address_is_refused`.

**Cost.** Handshakes and heartbeats have one more field, in protocol 2.

**Attacked.** An independent check tried the test of the handshake without its rule, and saw it fail. That test does not cover the listener's use of the rule, which was only read.
