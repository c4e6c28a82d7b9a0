# K33: a zone that was cut off link by link took healthy workers with it

**Found** in [a whole sale](../whole-sale.md#sale-a-a-zone-and-two-more-machines).

**Seen.** The cut reached the machines one by one, within a second. The lost zone's coordinator evicted seven workers of another zone, so partitions lost both owner and standby.

**Cause.** Two probers and a coordinator that all miss a worker were enough after 70 ms, even if all three were in the zone that was being lost. And a broken link does not say which end is at fault.

**Fix.** While a zone is being cut off, a healthy worker is missed only by that one zone. The zone's own workers are soon missed by two. So if only one other zone misses a worker, and the view has a third,
the wait is 2.55 s, and the other end of the link goes first. Each worker's two remote probers are now in different zones.

**Test.** `a_zone_that_is_cut_off_machine_by_machine_takes_only_its_own_workers` has all 120 orders in the coordinators' rig. In the simulator, `a_zone_that_is_cut_off_link_by_link_takes_only_its_own_workers` has all 24 orders of the
machines, and checks that nothing is loaded. `single_links_of_a_zone_may_fail_in_any_order` has 60 random orders of the 30 one-way links, over up to 2 s.

We also cut off a zone of six real workers with firewall rules, one machine every 0.3 s, in four orders. Before the fix each run evicted three or four healthy workers. Now each evicted only the zone's two, in one view.

**Cost.** If only the links between two zones fail, commits pause for 2.6 s instead of 0.9 s.

**Still open.** If a zone has lost one other zone for over 2.55 s and still reaches the third, nothing shows which of the two is at fault, and commits must go on. Either may be evicted.
The same broken links begin the loss of either zone, so any rule is wrong for one of the two. `a_zone_that_loses_the_others_seconds_apart_takes_only_its_own_workers` tries both, and is expected to fail.
