# K25, the log's part: a purge succeeded while a stopped replica kept the data

**Found** in the guide, which admitted it.

**Seen.** With one replica down, `purge` exited with 0, and that replica's disk had all that was deleted.

**Cause.** The leader waited only for replicas that answered within a second. On Kafka nobody looked at the brokers of the log's own streams.

**Fix.** A purge's last step waits for all three replicas, or for all brokers to be in sync. After a minute it fails, and names those that may have the data. The rest of the purge is done all the same.
A replica that answers but cannot erase now fails it too, where it used to wait for ever.

**Test.** `a_deletion_is_not_confirmed_while_a_replica_is_away`. The refusal on Kafka has none, since it takes over a minute.

**Cost.** A scheduled purge fails while a replica is down.
