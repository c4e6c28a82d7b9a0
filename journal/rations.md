# Rations: others don't pay for an expensive entity

This describes the code up to cb628a7. See [time budgets](time-budgets.md) for what replaced it.

## The problem

Workers move in lockstep, so whatever makes one step long makes every call slow. An entity whose
function takes a millisecond, offered 100 calls an epoch, turns 5 ms epochs into 100 ms ones.

## Choice

Each worker times the functions that it runs, by entity. Once an entity has had 6 ms in an epoch,
transactions that come to it for the first time are carried over, oldest first, and beyond 250 ms of
waiting work they get `retry`. In `crates/epochwright/tests/hot_spots` that keeps the epoch under
8 ms when the entity is the root of its calls, and under 50 ms when it is called from everywhere and
its result is used, since every worker then spends a ration on it and its owner checks the same again.

Three details came from asking what would happen to the promoter, which must never be rationed:

- The first 30 µs of each turn are free, so no number of credits counts. It was 5 µs, until a promoter
  written in Python came close to that: offered 100,000 purchases a second, the cluster committed 13,900,
  against 83,800 with no rations, because every purchase that was put off had to run again.
- The clock is wall time, because reading CPU time is a system call. A preempted worker would blame
  whichever entity was running. We first capped each turn at half a ration, but the promoter's owner
  spends most of its time in the promoter: two preemptions would have shed a whole epoch's purchases.
  Now an entity is expensive only if at least three of its turns, and a fifth of them, were slow.
- Time goes to the entity whose code was running, not to the transaction. Otherwise a slow floor would
  use up the ration of the promoter that it credits.

The [simulator](simulator.md) found that rations alone can stop all progress: a run spends one
entity's ration and is then turned away at another. So in each epoch, each worker sends its oldest
transaction that has waited 48 epochs straight to the serial phase, where it is not rationed.

## What it leaves

A function is never interrupted. One that takes 100 ms makes its epoch take at least that.
