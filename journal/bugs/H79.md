# H79: an eviction, and then a lost zone, left commits waiting for the store

**Found** by the tests of zones, on a busy machine. Their set-up then [avoided the case](../test-time.md).

**Seen.** A live worker was evicted, and another zone was lost before its heirs had new standbys. The store hung, so the failover waited for it.

**Cause.** The evicted worker still had the only copy of some partitions, but a failover took back only workers that had been relieved.

**Fix.** If a recovery's loads have stood still for 2 s, and evicted workers hold all that it lacks, the next view takes those back. They must reach the members. One that was evicted for a stall is not taken back, and nobody is twice in a row.
Such a worker is not evicted for being slow until others have its partitions too.

**Test.** `a_cluster_sells_without_a_zone_and_the_store_just_after_an_eviction` on real processes, and the simulator's `a_zone_fails_over_without_the_store_just_after_an_eviction`.

**The first fix missed two cases,** which an independent check found on real processes. With one member left, the view had no list of standbys, so the partitions were dealt without regard to who held them.
And once no worker reached the store, the lost workers were never evicted, so no recovery began whose loads could stand still. That eviction now takes the holders back itself.
`the_last_member_and_an_evicted_worker_go_on_without_the_store` and `an_evicted_worker_is_taken_back_although_nobody_has_reached_the_store_for_long` test those.

**Cost.** A slow worker can be a member for as long as the store hangs.

**Limits.** If the evicted worker has died, both copies are gone, and only the store can help.
