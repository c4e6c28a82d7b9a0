# Bounding an epoch's time and memory

## The problem

An outside review sent 600 calls of 0.4 s, each on a key of its own, and nothing else committed for 82 s.
[Rations](rations.md) were for each entity, so many keys meant no bound. Nor did anything bound the bytes that
an epoch's transactions made: results, writes, traces and copies.

## Options

1. **One budget for each worker.** It bounds the epoch, but the slow calls are then deferred to the front of the
   next one, and a cheap call waits behind all of them. Not built.
2. **A budget for each function.** Other functions pass. The review's cheap call had the same function as the
   slow ones, with another argument, and nothing tells them apart before they have run. Not built alone.
3. **A budget for each function in each lane, beside the entity's.** New calls then have time of their own, whatever
   is waiting. Built, in `crates/engine/src/commit/budget.rs`.

Bytes are charged to the same accounts, at a nanosecond each. Time is now charged to a run's root, and no longer to
each entity in turn, which saves two reads of the clock for each nested call.

A client that loses patience sends its slow call again, and the repeat would use up the new calls' time. So a worker
skips a repeat of a call that is waiting there. It also remembers the requests whose run took a whole budget, and
does not run those again until their ID has been checked.

## One transaction

Budgets cannot stop a transaction that has begun, so there is a new limit of 64 MiB for each. It must not depend on
placement, yet no worker sees all of an optimistic run: a small call can make another worker write 16 MiB. So each
visit carries an allowance, an equal share of what is left. A visit beyond it fails, and the transaction moves on
to the serial lane, where it is seen whole. Only there can it abort with `transaction_too_large`.

## The other bounds

| what | bound |
|---|---|
| large values that a worker lends, or receives, when an epoch begins | 128 MiB |
| calls that one worker defers | 8 MiB; the youngest beyond that get `retry` |
| a plan | three bytes a call, and 1 MiB of hints |
| replies | [their own](large-replies.md) |

## What it leaves

- A function is never interrupted. A step with slow calls of one function takes up to two of them, one for each lane.
- A cheap call that arrives in the same epoch behind a slow one of the same function, on the same worker, joins the
  slow ones' queue.
- The clock is wall time, so one or two slow calls may be preemption. They stop an account only beyond 250 ms.
