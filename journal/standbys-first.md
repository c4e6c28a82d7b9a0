# Loading standbys before a move

## The problem

[A lost zone paused commits for 27 s](commit-path.md#a-lost-zone), shortly after three planned views. A planned view waited only for its new owners. It dropped the old standbys at once, and the new ones were loaded afterwards.

The simulator shows it. Six workers run in three zones, and the store hangs from the moment of a planned view. Up to 5 or up to 500 ms later a random zone is lost, and cuts must resume within 2 s.
That failed after a relief and after a return. That the same happened on the VMs is still a guess.

## The options

| option | |
|---|---|
| Never move a standby in a planned view. | Not built. A worker that leaves takes its standbys with it, and a newcomer would get none. |
| Keep the old copy as a second standby until the new one is ready. | Not built. Views would name two standbys, and a failover would have to take a relieved worker back, which is slow and which no detector watches. It would keep relief as quick as it was. |
| **A worker is prepared only once it holds its new standbys too.** | Chosen. Views and failovers stay as they are, and nothing is dropped before the view. |

Three things follow from it.

- **Memory comes first.** A worker waits only for the standbys that fit beside its partitions, its gains and its present standbys. So a cluster without room for standbys moves as before.
- **A member whose loads are stuck** already left its gains to the others after 20 s. It now leaves its standbys too, or it would hold up the move for ever.
- **A worker that returns gets its own standbys back.** Our first form gave it an arbitrary share, and the test that a wrong eviction costs no load failed. A return now moves no other standby either.

**The cost is that a move takes longer.** A newcomer loads twice as much.

With only the waiting switched off, the tests of a relief and of a resize fail again. That of a return still passes, since it needs no load.

## A relief

Our first form made a relief wait too. By arithmetic, with one machine of twelve and 1 GB of rows on each worker, that adds 3 s to a goal of 3 s. And nobody was relieved while the store stalled.

But a relieved worker already keeps its copies up to date, so that it can return without a load. After a pure swap, every partition therefore still has both of its copies, in two zones. Only the failover did not know of the second.
So **a relief waits only for the new owners, and a failover takes back the relieved workers that hold what no survivor does.** That is the second option above, without a change to views. Such a worker is slow, and is relieved again once its heirs have loaded.

For that, a heartbeat lists the partitions that its worker holds, in 1,024 bits. That one set now decides who inherits, whether a failover needs the store, and whether a relief is ready.
In the simulator, with the store hanging throughout, a relief comes within 3 s, and cuts resume within 2 s of a zone's loss right after it.

## Real processes

The tests in `examples/larkspur/tests/cluster/zones.rs` freeze each zone in turn, with its replica of the log and its coordinator, together with all of the store's gateways. Six workers take 1,000 calls a second.
These are debug builds on 32 cores at a load average of 100 to 350. Every check passed.

| longest gap between commits, ms | zone 0 | zone 1 | zone 2 | refused |
|---|--:|--:|--:|--:|
| settled | 475 | 280 | 266 | 0 |
| settled, at a load average of 300 | 377 | 798 | 466 | 0 |
| just after a relief | 427 | 383 | 1,006 | 0 |
| just after a relief, at a load average of 300 | 1,141 | 1,517 | 1,002 | 483 |

The build before these changes, d1724f35, fails the second test at its first zone. That was one run, at a load average of over 300.
A second run of our own build failed it too. The zone went in two views. The first took the relieved workers back, which made them drop the partitions that they had once owned, and the second needed those.
A failover now names as each partition's standby a worker that really holds it.

We also ran `xtask/many-machines.sh` in network namespaces, with six hosts of Ceph and 3,000 calls a second, and cut one zone off for 35 s. The busy machine caused reliefs throughout, once 0.3 s before the cut. Every check passed.

| workers | the store's links | at the cut | elsewhere in the run |
|--:|---|---|---|
| 6 | unlimited | no gap over 251 ms, and nothing refused | |
| 18 | 60 Mbit/s | a new view after 0.85 s | a gap of 1.7 s and 6,647 refusals when the zone returned |
| 18 | 60 Mbit/s | evicted after 0.12 s | a gap of 6.8 s and 34,329 refusals, from about when the zone returned |
| 18 | 60 Mbit/s | evicted after 0.20 s; about 3,000 refusals | gaps of up to 2.2 s, while the load generator was itself up to 1.5 s late |

In the second run, the eviction went to the log's old leader and was lost, and the next proposal came 500 ms later. A coordinator now repeats such an append at once.

An independent check added a test in which the zone goes in two views after a relief. At a load average of about 170, it paused commits for 1,045, 681 and 1,881 ms.

## Why a returning zone paused commits

In both gaps the log elected another leader, although the old one had not been cut off. The same check cut a zone off five times for 7 s, with 12 workers and 1,000 calls a second. Four of the five returns changed the leader.

- **The zone's clients asked for it.** They reached their own zone's follower and not the leader, so they kept asking it to take over. After the return they also reached the other follower a moment before the leader. That made the leader hand over three times.
  A client now asks only a follower that hears the leader, and only after two failures since the last follower came back.
- **The returning replica agreed to any election,** since it had long given up on the leader. That is our guess for the fourth. One that is behind and has heard no leader for a second now waits 500 ms before it agrees.
- **We had suspected the reads of those that catch up,** since one thread serves them and sends the heartbeats. That was wrong at this rate. The thread ran for at most 13 ms in 100 around a return. But it waited for a CPU for nearly all the rest.

| five returns each | leader changed at a return | longest gap, ms |
|---|--:|--:|
| before | 4 | 10,104 |
| after | 1 | 11,556 |
| after, at a load average of 230 | 1 | 4,413 |
| after | 0 | 739 |

The first two gaps began at a cut: the other zones' workers had not rejoined yet, so every member was in the zone that we cut off. We did not trace the third.
Around the second change that remained, the leader got 1 to 3 ms of CPU time in 100. We guess the same of the first. On separate VMs, a return cost no pause even before this fix, in one run.

## Why the store seemed to be gone too

We suspected Ceph's monitors, its grace period and its placement. All were sound: in each of those four runs, a plain `curl` to a gateway that was left had its PUT answered again about 4 s after the cut.

Our client was not. Its hedge delay is twice the recent latency, so one answer that took 4 s raised it to 8 s. The workers' probes ask for a missing object, which every gateway must deny, and denials never lowered the delay.
A silent gateway was avoided for 10 s, and then got the whole delay again. With two of six gateways gone, a unit test's probes took 16 to 24 s for over half of the time, and a probe counts for 8 s. So healthy workers seemed to have lost the store, each at other times.

Now denials lower the delay, a gateway gets only the base delay of 250 ms until it has answered again, and requests in flight notice both. From 10 s after the stall, no request of that test takes a second.
That this is all that happened on the VMs is a guess, since we have no logs of their Ceph.

Relieved workers that missed probes were also left out of the third that may rest, so the first run shrank from four workers to two. They now count.

## What else makes a failover wait for the store

| path | |
|---|---|
| A zone goes in two views while nobody reaches the store. | Reproduced and fixed. A worker reported only whether *all* its standbys were ready, which the first view ends, so the second eviction never came. It now reports which partitions it holds. |
| A standby is behind. | It takes the rest from the log, if it can reach the newest checkpoint by itself. Otherwise it is loaded, since the log may be trimmed up to there. |
| The store stays away. | Input stops once the unsaved epochs have run for 24 s, or hold too much memory. That is meant. |
| A worker is evicted, rightly or not, and then another zone's worker fails. | An eviction cannot wait for loads. So the evicted worker is taken back if the loads stand still ([H79](bugs/H79.md)). |

## Left out

- An upgrade still loads its standbys after its view, since its pause would include their checks.
- A growth that is overdue is still forced after two minutes, and a standby whose feed does not work counts as ready after 8 s.
- A return waits for standbys that are still loading, and a relief waits up to 12 s behind it ([K57](bugs/K57.md)). Behind links of 60 Mbit/s, the zone's workers were not back after 30 s in two of three runs.
