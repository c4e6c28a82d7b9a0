# Checking a crowd in one pass

This describes the code up to cb628a7. See [bounded epochs](bounded-epochs.md) for what replaced it.

## The problem

In `all-buy` on 16 workers, the slowest worker of each step adds up to 2.0 µs a call, and 400,000 a second allows 2.5. Half of
it is one step, in which the promoter's owner checks every credit while the others wait. Subtracting an ordinary
worker's profile from that owner's left about 0.8 µs a credit. Over half of that was not the function but the timeline: a record
of 240 bytes for each visit, with a copy of the row that it leaves, linked, queued, compared and freed.

Those rows exist so that repair can start again from the middle. For a credit that stands, nobody reads them.
Filing each visit only when due [had gained nothing](engine-speed.md#a-third-pass-warming-that-was-forgotten), so the work had to go, not move.

## Options

- **Run the chain on several workers**, from guessed states, or let the others start the next epoch. Either changes the protocol. Not built.
- **One record for a run of visits**, split when something falls inside it. Every operation of a timeline would have two cases. Not built.
- **All or nothing.** List the visits, run them in one loop on one row, and keep only the last row. If any does not stand,
  file them after all. The timeline keeps its invariant, and does not know what it is missing.

We built the last (20c0361). An entity is taken for a crowd if four of its owner's own transactions visited it and none began there.

## Result

`all-buy` at 500,000 a second on 16 workers, 15 s, in turns, both kept off [the disk's processor](interrupts.md):

| | the owner's step, µs a call | p50 | p99 |
|---|--:|--:|--:|
| timelines | 0.98, 0.99, 1.02 | 49, 49, 55 ms | 228, 126, 134 ms |
| one pass | 0.89, 0.90, 0.93 | 40, 41, 57 ms | 93, 82, 129 ms |

We had expected to save 0.3 µs, and saved 0.1. That matters only because the cluster is so near its limit. Of what is left, a quarter
is the owner's share of other entities, and the rest is flat: copies, checks of UTF-8, the sort, the clock and the function.

It costs a wasted pass where a crowd's visits do not stand, and about 200 lines.

## What could go wrong

- A pass that is thrown away must not use up the entity's [ration](rations.md), or the checks that follow would all be turned away.
  It stops once the entity looks expensive, and is never charged. A review found that successful passes, repeated, could do the
  same, and that their number had no bound. There are now at most two.
- The random applications made almost no crowds: seven in all the engine's tests. Five hundred more seeds now have hubs and larger
  epochs, and made about 3,300 passes, a third of which failed. Of eight bugs that we planted, they found six. A new test finds
  the other two. The simulator's epochs are small, and we did not add hubs to it.
