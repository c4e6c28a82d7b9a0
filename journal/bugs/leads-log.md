# Leads in the log that were ruled out

- **The journal returns nothing for a purged range, which `openraft` forbids.** In 0.10.2 only replication makes that read, and `try_purge_log` postpones a purge of any range that replication may read. It also takes an empty result for a heartbeat. This was only read.
- **A topic's shared consumer on Kafka outlives its last reader.** It does so by a second at most. An idle consumer gives an empty batch every second, and `pass_on` ends when nobody receives that. This was only read.

Two leads are unsettled. `all_nodes_crash_and_the_leader_returns_empty` and the test of `accept-loss` have each failed once, for no known cause.
