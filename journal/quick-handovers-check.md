# An independent check of quick handovers and copies from peers

This check of [quick handovers](quick-handovers.md) and [copies from peers](copies-from-peers.md) was made without having written either. No reply differed from a serial run, and no event or timer was lost.

It ran at a low priority on 32 shared cores with a load average of 90 to 220, so no time here is a benchmark.

## Recorded runs on teams of three

The set-up is that of [the first check](handovers-check.md), with one worker on each machine. Every few seconds one owner was stopped a few times for 120 ms.
At the end 3,000 old IDs were repeated and 5,012 entities were read. Then all nodes were killed, the workers' disks were wiped, and the same was done again.

| | 12 machines with 420 MiB each | 9 machines with 256 KiB for rows, and 58 MB in sorted maps |
|---|--:|--:|
| views | 134 | 68 |
| transfers from peers, and those that failed | 675, 4 | 330, 6 |
| calls and reads that agree with the model | 44,353 and 21,932 | 25,140 and 17,114 |
| timers and events | 1,892 and 14,384 | 1,007 and 6,873 |

These are first results of 60f9eb31. The longest gaps between the commits of a probe were:

| fault | 12 machines | 9 machines |
|---|--:|--:|
| An owner is frozen until it is evicted, returns, and inherits. | 1.3 s | |
| A second worker is killed at an eviction, and a third at the return. | 0.8 s | |
| Some standbys lose an owner's feed, it freezes, and then another owner does. | 0.3 s | |
| The source or the receiver of copies is killed, frozen or cut off. The receiver then inherits. | 0.4 s | 0.7 s |
| Half leave while the store hangs, an owner is killed, and all return. | 0.8 s | 0.3 s |
| Each zone in turn is killed and wiped while the store takes no writes. | 1.3 s | 0.3 s |
| An upgrade of the application, with late owners. | 0.5 s | |
| All nodes are killed, and the workers are wiped. | 9.9 s | |

Half of the workers left within 1.2 s, also while the store hung.
Workers do not log a hole, so we do not know how many were filled. The small copies of the first run were too quick for its faults, which is why the second has more state.

An earlier run, on nine machines and without copies from peers, was ended before its check to make way for these. Its shrink waited for the hung store. It also had a gap of 21 s, while the host starved the log's replicas and a worker's link was throttled.

## The check of promises

First runs of seed 110321:

| scenario | result |
|---|---|
| `backup`, `disks` | Held, on cd0cab2c, which has no copies from peers. |
| `workers`, `zone`, `store-outage`, `store-cut`, `store-replay` | Held, on 60f9eb31. |
| `backlog` | **P55 failed,** with shares of 171, 256, 256 and 341. All else held. |

In `backlog` a coordinator that had just started evicted a dead worker before two of the three others had connected to it. So only one standby was promoted, and 171 partitions came from the store.
The checker looked at the shares at once, although they may differ for 20 s after a failover. It killed the cluster 13 s later, so we did not see them become even. By reading, b852ea0f places them in the same way.

## Tests that had changed

- **The two tests of evictions** are as strict about what now happens. But none showed any more that a late machine goes right behind a view of all members, so we added that for a move.
- **A return that keeps the owners** had no test, and now has the scenario `return_to_a_team`. We saw both new tests fail with a planted bug.
- **The workers' scenarios** that now say `no-copies` expect the same loads as before, and the test of K66 has become stricter.
- **The recorded seeds of bad input** were given standbys from the store after one of them had failed with copies. That hid [a failure](bugs/B39.md), whose cause has since been found and fixed.

## Not tried

The other scenarios, among them `chaos-replicated`. Teams under a heavy load, with a Rust application or with several workers on a machine. Partitions of over a few megabytes, and an upgrade from an earlier release.
