# Long transactions: three ways to be quadratic

This describes the code up to cb628a7. See [bounded epochs](bounded-epochs.md) for what replaced it.

A transaction that lacks an entity [runs again](where-code-runs.md) once it has come. We measured what
that costs for thousands of reads, and found three different things. Two are fixed.

## Many calls behind one long scan

`best_available` over a long run of sold seats should be cheap: the serial phase guesses that the next
seat is sold too, and needs few rounds. But when a run is given up, its cursor goes back, and the next
call in the queue scanned the same seats, also in vain. That happened while repair drained, and again
in the serial phase's last round. Now each of those stops after 2,048 entities touched in vain.

The slowest epoch's critical path, with 300 calls an epoch on one section and 12 workers:

| sold seats in a row | before | with the limit in repair | and in the serial phase |
|---|--:|--:|--:|
| 1,000 | 161 ms | 14 ms | 14 ms |
| 4,000 | | 585 ms | 35 ms |
| 16,000 | 226 ms | 67 ms | 50 ms |
| 19,000 | | 5,067 ms | 75 ms |

16,000 is lucky: its first call finishes just in the last round. Every call finished within two epochs.

## Replaying a chain

A linked list cannot be guessed, so it is followed a few hops an epoch, and its footprint is kept in
memory. A replay had to find it all again inside the one epoch where it finished, with nothing
committing meanwhile. Now the plan names those entities, up to 1 MB of them.

| hops | replay before | after | the plan |
|---|--:|--:|--:|
| 1,000 | 1,315 steps, 0.2 s | 7 steps, 20 ms | 9 KB |
| 8,000 | 10,729 steps, 10.8 s | 7 steps, 45 ms | 79 KB |

These times are CPU alone, in one thread. A real step adds half a millisecond or more. A chain that
finished in its first epoch has no hints, so one that was all local, on a cluster of one worker, is
still slow to replay on many.

## The first run of a chain

This stays quadratic: d hops cost d²/2 calls, about 1 s of CPU for 2,000 hops and 16 s for 8,000, spread
over at most d / 3 epochs. Each of those epochs is longer by about 2 µs for every hop found so far.

Only suspending a run would make it linear, and every hop would still be two steps. By arithmetic, with
steps of 0.5 ms, that gains a factor of three at 5,000 hops, for a stack for each waiting transaction,
in Python too. We did not build it.
