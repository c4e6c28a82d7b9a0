# Logging the choices, instead of making them deterministic

## The problem

An epoch's outcome must be a function of the log alone. The obvious way is a commit rule that is itself
deterministic, down to which transactions it gives up on. The baseline's is. But then no guess may use
anything that depends on placement, such as which entities happen to share a worker, and no limit may
be a time. Keeping one slow entity from delaying everyone needs exactly a time.

## Options

1. *A deterministic rule.* Every read of another entity, even one on the same worker, must wait for the
   next step, or the number of rounds would depend on placement. Cost can be limited only by counting
   calls, which says nothing about a function that computes for a millisecond.
2. *No exceptions.* Define the outcome as the serial run in log order, and repair until it is reached.
   Any heuristic is then allowed, but one long transaction holds up the whole epoch: 278 steps for the
   `relay` benchmark.
3. *Log the exceptions.* As 2, but a transaction may be moved to the end, carried over or shed, and the
   cut says so.

## Choice

The third. The cut is written after the epoch has run in any case, so the plan costs no extra append.
It is empty for Larkspur's ordinary traffic, and two or three bytes for each exception, a
[repeated ID](replies.md) among them.

A replay is given the plan, may not add to it, and must reach the same digest by whatever route its
own placement allows. `crates/engine/tests/serializable.rs` records random applications on 1, 3 or 8
workers, some with a clock that leaps so that calls are carried and shed at random, and replays each log
on all three sizes.

## What it costs

A replay cannot give up on anything. A long transaction that the first run spread over many epochs
would have to be rediscovered, round by round, in the one epoch where it finished. So the plan also
[names its entities](long-transactions.md).
