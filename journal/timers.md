# Timers

A seat could not be held for ten minutes without a scheduler outside the cluster. A timer had to be ordinary transactional state: undone by an abort, the same in a replay, and safe through failover, scaling and upgrades.
It also had to be small, punctual, and unable to crowd out clients' calls. [The guide](../docs/guide/timers.md) describes the result.

## Where a timer is kept

Only the last of these was built. The others were rejected on paper.

| option | verdict |
|---|---|
| A field of the entity's row | Setting one timer rewrites, copies and checkpoints all the others. A show that keeps a million holds would be unusable. |
| A scheduler entity for each partition | Every transaction that sets a timer visits one more entity, and cancelling by name or deleting an entity needs a second index. |
| A table for each partition, with an overlay of the epoch's edits on each row | It repeats the entity's key in every entry, and gives the commit protocol a second kind of state. |
| **An entry of a reserved [sorted map](sorted-maps.md) on the entity that set it** | Aborts, checks, redo logs, checkpoints, moves and deletion need no code for timers. |

Each partition also has an index by time. It is derived from the entries by the one function that sees every change to them, and is never stored. So loading a partition rebuilds it.

## How a timer runs

**It starts on the owner of the entity that set it**, even if it calls another. That worker starts it in the step that tells the epoch's time, so it costs no message and no step.
Sending due timers through the input log would have added an append, and needed a stored reply for each to make it run once.

**It first reads its own entry**, and does nothing if that has changed. The commit protocol checks this read like any other, so a cancellation and its timer are ordered like any two transactions.

**The owner removes the entry when the epoch closes.** If the transaction removed it, an abort would bring the timer back, and all the timers of one entity would conflict.
A timer that is deferred or shed keeps its entry, so nothing else needs to be durable.

**The plan records how many timers each partition started.** That number depends on clocks and on who owns what. Which timers they were follows from the number and the state, so the cut stays small.

**A timer that aborts is spent, and becomes an event on `failed_timers`.** Retrying would repeat a deterministic abort for ever. If that topic takes no events, the timer stays due.

## Sharing epochs with calls

A worker gives timers a quarter of the last epoch's time, between 2 and 20 ms. That includes [their wait for it](simulator.md#the-late-seeds). Each function has its own queue and an equal part of that budget, measured by what its finished timers have lately cost.
With one queue in order of time, a million timers that fell due together would delay every later timer. With a count instead of a time, a slow function would take the whole epoch.

The first version stopped there, and that was wrong. A lapse takes two epochs, and timers in progress count against the calls' quota. So a slow epoch gave the timers more, which left the calls less, until they were refused.
Timers now get only the 2 ms while any call is queued. These are alternating runs of 90,000 holds placed and 90,000 lapsing a second, on a machine with a load average of 40 to 50:

| | calls refused, of 720,000 | calls' p99, ms | lateness p99, ms |
|---|--:|--:|--:|
| always a quarter (34a84cd) | 197,406, 143,370, 258,126 | 3,027, 2,349, 2,978 | 3,254, 2,810, 2,976 |
| **giving way** (23a1a6e) | 0, 0, 0 | 130, 96, 160 | 478, 1,035, 1,339 |

## Timers that cannot run

An independent review found that a timer whose topic is blocked stopped all the other timers of its function. It is shed and stays due, so it stays first in its queue, and every epoch took the oldest.
It also counted as time spent without a finished timer, so the quota shrank until a handful of them filled it. A timer that is shed for a late value from the store did the same.

| option | verdict |
|---|---|
| Move the timer to a later time | That is a write by a transaction that had no effect, and it would change the timer's ID. |
| Remember each shed timer, and skip it | The memory and the plan would grow with their number. |
| **Go on where the last epoch stopped** | The plan gains one place for each such queue. Nothing is stored, and a recovery simply begins with the oldest again. |

So the first shed timer begins a sweep, which tries each timer that is due by then once. In the test, 20,000 timers are blocked. Ten healthy ones still run within a second, and all run once the topic is free.

Our first version let a sweep last for at least a second, to save tries. But then a timer that was shed only once, in a slow epoch, also waited a second, and two older tests failed. The timers' budget already bounds what the tries cost.
A healthy timer can still wait for one whole sweep, so several million blocked timers on one worker would make it miss its 30 s.

## Memory

The first index (b167182) held each timer's time, name and entity key, and an unnamed timer had a random name. It missed the target of 100 bytes in three shapes, and random names made each change to a large map a walk through cold nodes.
The second (fb58596) holds the key's hash instead, and finds the entity by that. An unnamed timer's name now begins with its time, so an entity's timers leave its map in order.

These are one engine's resident bytes for each of 10M pending timers, due at random times. They include the arguments `{}` and the entities themselves, which have nothing else. The times are single runs on a busy machine.

    cargo bench -p larkspur --bench timers

| timers of each entity | first: bytes | µs to set | µs to run | second: bytes | µs to set | µs to run |
|---|--:|--:|--:|--:|--:|--:|
| one, named | 96 | 7.0 | 6.3 | **88** | 7.4 | 7.0 |
| one, unnamed | 111 | 7.4 | 7.4 | **96** | 6.9 | 6.3 |
| one, named, with a key of 36 bytes instead of 10 | 157 | 5.8 | 7.0 | **116** | 6.3 | 7.0 |
| ten | 104 | 3.3 | 7.9 | **85** | 3.3 | 8.6 |
| a thousand | 84 | 2.8 | 24 | **69** | 2.5 | 20 |
| a million | 82 | 14 | 30 | **66** | 11 | 7.6 |

The third row is over 100 only if its entity's key is charged to the timer. A longer name costs twice its length, and a longer function name costs its length.

## Speed

    cargo xtask figures timers

These runs are of 23a1a6e, with 8 workers on a quiet 32-core VM. Each has a million of Larkspur's holds. A lapse is a heavy timer: it reads a seat, refunds it, emits an event and deletes its entity.
Lateness is measured from outside, from the first send of `place` plus its delay until a reader has the lapse's event. So it includes the timer's commit, and [the event's way to its reader](events.md#measurements), which alone is about 30 ms at p99 on Kafka.

| | target | embedded log | Kafka and Ceph, two runs |
|---|--:|--:|--:|
| 100,000 lapses a second: lateness p50, ms | | 15 | 57, 53 |
| the same, p99 | 100 | 37 | **314, 124** |
| the same while 100,000 holds a second are placed, p99 | 100 | **1,741** | **3,475, 2,699** |
| a million due within one second, beside a sale of 100,000: the latest, ms | 10,000 | 7,991 | 9,396, 9,961 |
| that sale's p99, and its worst second | 100 | 27, 29 | 66, 75 and 81, 92 |

No call was refused. The misses have one cause: the workers' threads are full. Eight of them finish about 200,000 lapses a second with nothing else to do, and fewer beside Kafka and Ceph, so a backlog drains slowly.
Placing and lapsing together need more than they have, and the timers give way. A profile is flat, with finding, starting and removing timers at about a twentieth of the engine's time.

On a machine with a load average of 50 to 90 the figures were far worse and varied widely. The p99 at 100,000 a second on Kafka was 9.2 s with 8 workers, and 184 ms with 12. In that last run, the workers' own histogram had 97.6% within 64 ms and all within 128 ms.

The sale uses no timers. At 250,000 calls a second on the embedded log, it alternated with 5e8d8a1, which has no timers, events, deletion or sorted maps:

| | p50, ms | p99, ms | workers' cores |
|---|--:|--:|--:|
| 5e8d8a1 | 8.2, 7.4, 7.4 | 92, 18, 18 | 6.85, 6.73, 6.78 |
| 23a1a6e | 7.7, 8.0, 7.2 | 17, 23, 18 | 7.14, 7.13, 6.77 |

Three runs cannot tell whether the cores differ. Nothing was measured on more than one machine.

## Checks

- The engine's oracle keeps its own timers, and runs each at the position that the engine reports. It must have that timer then, and the timer must be due.
- The simulator does the same with `--timers`, under faults and jumps of the clocks. 2,000 seeds ran 109,271 timers that committed and 4,387 that aborted, and replayed 8,593. It finds each of 11 planted bugs within five seeds.
- The checker replays each event on `lapses` and `failed_timers` as its timer's transaction. `chaos --workload hold` kept every promise in five runs of 45 to 90 s, with 313,000 timers. One run was on Kafka and Ceph, and one used the Python Larkspur.

Two bugs were found on the way:

- **A timer could be early by the clock.** An epoch's time is when most workers began it. A worker that woke from a long freeze added new calls to an epoch that was seconds old, so their timers counted from too early a time.
  A worker now gives no input to an epoch that others may have begun over a second ago.
- **An event could name the wrong type.** If a timer called another type, which called back, the first entity's events took the other type's name. The simulator found this.

## What is not solved

- A function that sets two timers for each that runs cannot take over epochs, but fills the memory in the end. The cluster then refuses calls, and runs no timers either.
- A sustained overload of calls leaves timers only their 2 ms of each epoch, which then takes 16 ms or more.
- If the type that set a failed timer has been dropped, its event's `entity` is empty.
