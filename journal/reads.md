# Reads

## The problem

Looking at a seat cost what buying it does: an append to the input log, a place in an epoch, and a reply that is stored for ever.
A sale has several looks for each purchase. Reads had to be cheaper and still strictly serializable, without changing what any epoch produces,
since a replay does not have them.

## The options

| option | |
|---|---|
| Unlogged transactions in the epoch, deferred like calls | It reuses the most code. But they would take places in the order, the budgets and the plan, which a replay must reproduce without them. And a read whose keys depend on changing state would end in the serial lane. |
| A lease on each partition, and an answer at once | The quickest, but then safety rests on clocks, which nothing else here does. |
| Through the reader of the gateway's shard | It needs no new connections, but costs every read a step, and the shard's reader its time. |
| **At the owner, on the state between two epochs, released by the next cut** | Chosen. |

Entities are written only when an epoch closes, so a worker that waits for a step has a consistent state at hand and nothing to do.
Reads use the runner and the time budgets of calls, but have their own budget and guesses, since those steer the plan.

## Why it is never stale

A worker that waits for a step cannot tell whether the others have finished that epoch and answered. So a read first waits until
this worker has sent its next step. The cut of the epoch that this step belongs to is then appended after the read arrived, and the reply waits for that cut.
An evicted worker's cut never counts, so [fencing](fencing.md) covers reads with no rule of its own.

## Many entities

A read that lacks an entity is pinned to the state that it began on. Every step says which epochs are pinned, and owners keep the rows that they overwrite
until the pins are gone. Starting over on each new state would be simpler, but a chain of dependent reads would then never finish
under writes. The requests and copies ride in the parcels of whatever steps there are, and never add one. With no reads, a step carries one more byte.

## Bad reads

A label says nothing, since a client may send the same read under a new one. So a read is accused, tried, set aside and quarantined
by a keyed hash of what it asks. What it does depends on the state, so the hash is salted with the hour and the application's version,
and a read that is still bad costs one more trial each hour.

A strike on a call is moot once it has run. At first we left those on reads too, and a popular read was then in an attempt at every later failure,
and in the end quarantined. Now a read loses its strikes with the first attempt that it survives.

## What is left

- A read still needs the log's majority, and its reply waits for a cut. Beside calls that cut first waits for their input's append, so
  [a read is at most a fifth quicker than a call](earlier-figures.md#reads). An earlier cut would do, if it said which step worker 0
  had received before appending it. We have not built that.
- Very large reads do badly in overload. Offered 400 a second of 5,000 wallets each, four workers answered 57. We have not profiled that.
- Reads are not throttled by flow. A gateway holds 200,000, a worker gives them 4 ms after each step and queues 8 MiB, and the rest get `retry`.
  So a flood of reads lengthens epochs, and has other reads refused.
- While calls have waited so long that a gateway refuses new ones, it refuses reads too.
