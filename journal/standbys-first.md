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

**The cost is that a move takes longer, and needs the store.** A newcomer loads twice as much. A relief used to load nothing. Now it waits for the others to load the slow workers' partitions and standbys,
at 64 MB/s each, and perhaps for one checkpoint. By arithmetic, with one machine of twelve and 1 GB of rows on each worker, that is 180 MB or 3 s. With a small state, the simulator's relief still comes within 3 s.
Nobody is relieved while the store is stalled.

With only the waiting switched off, the tests of a relief and of a resize fail again. That of a return still passes, since it needs no load.

## What else makes a failover wait for the store

| path | |
|---|---|
| A zone goes in two views while nobody reaches the store. | Reproduced and fixed. A worker reported only whether *all* its standbys were ready, which the first view ends, so the second eviction never came. It now reports for which owners they are. |
| A standby is behind. | It takes the rest from the log, if it can reach the newest checkpoint by itself. Otherwise it is loaded, since the log may be trimmed up to there. |
| The store stays away. | Input stops once the unsaved epochs have run for 24 s, or hold too much memory. That is meant. |
| A worker is evicted, rightly or not, and then another zone's worker fails. | An eviction cannot wait for loads. So a stalled store that gets healthy workers evicted can still stop commits. |

## Left out

- An upgrade still loads its standbys after its view, since its pause would include their checks.
- A growth that is overdue is still forced after two minutes, and a standby whose feed does not work counts as ready after 8 s.
- None of this has run on real processes or separate machines.
