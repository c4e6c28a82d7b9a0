# Leads in the log that were ruled out

- **The journal returns nothing for a purged range, which `openraft` forbids.** In 0.10.2 only replication makes that read, and `try_purge_log` postpones a purge of any range that replication may read. It also takes an empty result for a heartbeat. This was only read.
