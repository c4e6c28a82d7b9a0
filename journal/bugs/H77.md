# H77: a follower never found a restarted cluster

**Found.** By an independent check of the operator's tools.

**Seen.** `up` restarted with one more gateway, which moved the log's port. `backup --dir --follow` neither backed up nor exited. The same followed a restore into that folder.

**Cause.** It read `cluster.json` and connected once, and repeated failed backups on that connection for ever.

**Fix.** After each failure it drops its connection, and finds the cluster anew.

**Test.** `a_follower_finds_its_cluster_after_a_restart_on_other_ports`, in `examples/larkspur/tests/cluster/backup.rs`. It fails without the fix.

**Cost.** A backup after a failure lists the destination.
