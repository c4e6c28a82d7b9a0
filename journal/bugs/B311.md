# B311: a join that is placed by load leaves the others above their limit

**Found** by [the check of rows on disk](../rows-on-disk-check.md), on a starved machine.

**Seen.** A fifth worker joined four busy ones, which had 256 partitions each. The shares were then 25, 238, 252, 253 and 256. The guide promised at most 20% above the average, which is 245.

**Cause.** `by_load::deal` applied the limit only to a worker that takes a partition. A newcomer that takes a few hot partitions evens out the load, so the others kept the rest.

**Options.**

| rule | |
|---|---|
| Move the excess after the moves by load. | It moves the fewest partitions. But the owner of one very hot partition may give the newcomer 245 light ones, and then the others' excess has nowhere to go. |
| Move the excess first, lightest partitions first. | We built this. If nobody was above the limit before the join, the excess always fits. It adds the least load to the newcomer, so the moves by load keep most of their choice. |

**Test.** `a_join_that_is_placed_by_load_leaves_nobody_a_fifth_above_the_mean_count`. Before the fix, its shares were 54, 208, 253, 253 and 256.

**Cost.** Such a join loads more partitions, up to 44 more in the case above.

## Uneven shares just after a failover

[Another check](../quick-handovers-check.md#the-check-of-promises) saw shares of 171, 256, 256 and 341, which have another cause. Both coordinators had been down, and a worker had died and restarted meanwhile.
A new coordinator evicted it 46 ms after reading the view, when it had heard only one of the three survivors. A worker that is not heard counts as having no standbys.
So that one survivor took its 85 partitions, and the restarted worker loaded the other 171 from the store.

The guide admits uneven shares for 20 s after a failover, and the checker looked at once. `shares_become_equal_after_a_failover_in_which_only_one_survivor_is_known_to_have_standbys` shows that they end.
The loads from the store were needless, though. A new coordinator could wait briefly for the survivors' first heartbeats. We did not build that, since it delays evictions, and the case needs all coordinators and a worker to fail together.
