# K66: a growth by many workers does not finish on starved machines

**Found** in [the whole sale](../whole-sale.md#in-turns-with-cd38d0cb), and [again on eight cores](unexplained.md#on-quiet-cores).

**Seen.** A growth from 64 to 96 workers had not finished after 120 s, and commits paused for long.

We ran it again on a release build of 76318a91, with `up --replicated`, the sale at 3,000 calls a second, and eight cores to itself. Each row is one run, and each passed its check.

| workers | the log's replicas | the growth | longest gap between commits | refused | leaders of the log |
|---|---|---|--:|--:|--:|
| 64 to 96 | as usual | not in 130 s | 12.4 s | 207,641 | 25 |
| 64 to 96 | at a higher priority | not in 130 s | 0.65 s | 0 | 3 |
| 16 to 24 | as usual | 8 s | 0.26 s | 23 | 1 |

**Cause of the pauses.** With 64 workers the cores were 99% busy, even before the growth. Each replica of the log waited about 20 s for a CPU for each second that it ran. The leader handed over every few seconds, which it does when clients cannot reach it.
The second run shows that the growth itself pauses nothing.

**Cause of the growth that does not end.** A coordinator marks a move ready only while it wants every newcomer in it. One that misses a heartbeat or a probe drops out, for a second at first, and the move then expires and is planned again. Its return changes the plan once more.
Among 32 starved newcomers, one is nearly always out. In the second run they were given new partitions 409 times. The logs do not say which test each of them missed. The first sighting fits: its store refused reads, and its plan changed several times.

**Fix.** A coordinator that sees a newcomer drop out plans the move again at once, without it. No coordinator puts it back until the plan has lost nobody for 5 s, so the plan shrinks to the steady newcomers, and the others join in later moves.
Spares that come and go put a plan off for at most 1.6 s. And [copies from peers](../copies-from-peers.md) make a new plan cheap. We had weighed three other rules.

| rule | why not |
|---|---|
| Keep a newcomer through a lapse of 2 s. | A view could then take in a worker that has just frozen or lost the store. That stops commits, where a late growth stops nothing. |
| Let the plan only shrink, however long it takes. | A later, healthy newcomer would wait behind one whose load is stuck. The 5 s end that wait. |
| Let every drop-out lengthen the wait of all later ones. | A few would join, and the rest would need 32 s without a lapse. |

**Test.** `a_growth_goes_on_although_its_newcomers_pause_in_turns`, `a_growth_ends_although_some_newcomer_is_paused_at_every_moment`.

**Cost.** Such a growth takes several views instead of one.

**Limits.** The pauses of the first run came from a log without CPU time, which this does not change. We did not repeat that run with 96 processes.
