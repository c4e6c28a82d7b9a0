# H73: a killed export held up a purge while the time stood still

**Found.** By an independent check of the operator's tools.

**Seen.** While the cluster's time stood still, a killed `export` kept its checkpoint, and `purge` waited for it.

**Cause.** Leases expired only by the cluster's time.

**Fix.** Between two cuts with the same time, they age by each worker's monotonic clock. One gap counts for at most a second, so an outage or a frozen worker does not end a live command's lease.
Counting the purge's own repeats as a clock was written first and dropped, since nothing promises their pace.

**Test.** `a_dead_commands_lease_expires_while_the_time_stands_still`, in `crates/cluster/src/control/lease.rs`. It fails without the fix.

**Cost.** None.
