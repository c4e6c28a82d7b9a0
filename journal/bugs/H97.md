# H97: a revoked leader of the log kept the lead

**Found** by an independent check of the operator's tools.

**Seen.** The key of the leading replica was revoked. Once any node had restarted, nothing committed, although two sound replicas ran.

**Cause.** Only the leader hands over, and it needs new connections for that. Its heartbeats used the old ones, so no follower stood for election. An expired certificate or a firewall that keeps open connections would do the same.

**Fix.** The leader asks both followers twice a second whether clients want them, each time on a new connection. A follower that clients want, and that has not been asked for 5 s, closes its connections with the leader.
It does so only if it can connect to the third replica, and that has its data. Otherwise the old connections may be all that keeps the log going.

**Test.** `so_is_one_that_cannot_open_any_either`, in `replica_network.rs`.

**Cost.** None while the leader can connect.
