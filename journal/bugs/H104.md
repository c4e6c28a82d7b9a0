# H104: a stopped worker stayed while the others lost a sixth of their time

**Found** by CI, where `a_cluster_sells_without_a_zone_and_the_store_just_after_a_relief` waited 90 s for a relief in vain.

**Seen.** We ran that test on eight cores, and logged what the coordinators heard. Its first relief took 84 s. The worker that was stopped for two thirds of the time reported a loss of 45%, and its CPU probes took three times too long.
The others lost 15 to 30%, since the cluster crowded its own cores, but their probes mostly took 1.0 to 1.2 times as long.

**Cause.** A probe counted only if its worker lost 15% beyond twice the usual share. A stopped process sees only the part of each stop by which a timer is late, so it never reports more than about 45%. Once the others lost 15%, it could not stand out.
[An earlier fix](../relief.md#an-independent-check) kept its debt from shrinking meanwhile, so it went only if the machine was quiet now and then. An eviction needs probes that stay over three times too long, which is just where these were.

**Fix.** The debt of a severe case now grows under the condition that used to hold it still: the worker loses 15 points more than is usual, and its probes take over twice the usual time. The usual probe must be quick, as before.
Such a worker is also asked for new probes, so that one old probe cannot convict it.

**Test.** `a_stopped_worker_goes_although_the_others_keep_losing_a_fifth_of_their_time`, which failed without the fix. `a_busy_worker_in_such_a_crowd_stays` is its control. The tests in `zones` are unchanged.

| on eight cores | each zone's wait for its relief, in seconds |
|---|---|
| before | 84.3, 4.6, 5.0 |
| after | 2.4, 3.0, 4.1 |
| after, in the test with two views | 3.6, 2.6, 2.8 |
| after, beside four processes that each spin for half of the time | 3.0, 3.8, 6.0 |
| after, beside eight of those | 3.1, 3.6, 6.4 |

**Cost.** On a crowded machine, a worker whose probes are slow for a second or more is now relieved more often.

**Limits.** Such a worker still does not stand out while the others lose over 30% of their time, or while their own probes take 1.5 times too long. Every worker is then slow, and a relief would gain little.
