# Jobs

## The problem

Calling off a show means refunding each of its orders. As one transaction that holds up every other call, and is set aside. By hand it took a cursor, chunks and a chain of timers:
31 s for 50,000 orders, against 3.1 s in PostgreSQL, and one order that aborted took its chunk and the chain with it. The target was 1.5 s, with the sale's p99 at most doubled.

## The design

A job is an entity of the built-in type `$jobs`. A *step* reads a page of keys and hands them to 128 *lanes* by hash. A lane sets one ordinary timer for each key.
So "exactly once", "its own transaction", "gives way to clients", the report of each abort, the function's metrics, and the containment of a call that hangs all come from timers, and were not written again.

Of these options, only the chosen ones were built. The others were rejected by argument, and have no numbers.

| question | options | choice |
|---|---|---|
| Who makes the calls? | A runner, as a client. Timers on each target. Timers on lanes. | Lanes. A runner's calls would each cross the log and store a reply, and every application would need that process. Timers on the targets would run where their entity is, which saves a run, but a step would then write thousands of the application's entities, and have to read them all again to learn the end. |
| Who counts? | Each call adds to a counter, through a wrapper. The engine counts when the epoch closes. | The engine, in about 20 lines. An abort undoes a call's own addition. A wrapper would also put all jobs under one function, in the timers' queues, the metrics and the quarantine. |
| Which lane? | The emptiest. By the key's hash. | By hash, so that a lane can remember its keys. A call that changes the field by which its entity is sorted can move it ahead of the cursor, and would be made twice. The price is that the worker with the most lanes sets the pace. |
| How far ahead? | Everything at once. A fixed window. A window by rate. | About 0.4 s of the recent rate, from 512 to 32,768 keys. Nine million timers at once would take a gigabyte, and no fixed window suits both a 2 µs and a 10 ms function. |
| What if a step aborts? | The job dies. A second timer watches. | A watch, once a second. A step does abort if a map's values suddenly grow from nothing to a megabyte, since a range may return 16 MiB. It is then made again with 15 entries. |

Late timers get up to three times as much of an epoch as calls do. A job's calls are left out of that lateness, or a slow job would earn time from clients.

The counts change when an epoch closes, not at each call's position, and the oracle models that. A cancellation therefore does not finish the job itself. It sets a last step, which is always in a later epoch.

## Speed

**The target is not shown.** Every run shared 32 cores with compilers, at load averages of 25 to 290, so the counts below say more than the times. `examples/shop/refunds.py` has yet to run on a quiet machine.

The Python shop refunded 8,000 orders on 8 workers, in a debug build, while one client bought tickets in a loop:

| | in the serial lane | runs a call | epochs | the client's median, before and during, ms |
|---|--:|--:|--:|--:|
| as first written | 74% | 5.5 | 104 | 27, 91 |
| 1. A serial call is charged once for each worker | 76% | 4.3 | 1,105 | 27, 45 |
| 1, and three times as many stalls before the serial lane (dropped) | 77% | 4.5 | 1,291 | 17, 20 |
| 1, and 2. A conflict in the second epoch counts as a new call's (two runs) | 0%, 0% | 5.3, 5.4 | 274, 121 | 6, 18 and 5, 22 |
| both, with `discard` in place of the shop's two `del` | 0% | 2.4 | 78 | 7, 24 |

1. Each worker started what fitted its own budget, but one worker ran them all. With 20,000 orders, that took the sale's p99 from 0.4 s to 13 s. The charge makes such a job give way, and ten times as many epochs is its price.
2. The guess that stalls sent the calls there was wrong. A count of the reasons found only conflicts in the retry lane. A job's call spends its first epoch fetching its entity, so it meets its first conflict one epoch later than a client's call, which is forgiven that one.

With both, 50,000 refunds beside a sale of 1,000 a second:

| | time | the sale's p99 by second, before and during, ms |
|---|--:|--:|
| release build, 8 workers, load 175 | 24.7 s | 97 to 190, and 161 to 323 |
| debug build, 16 workers, load 80 | 33.9 s | 131 to 199, and **485 to 4,143** |

The second run's latency is unexplained. A likely cause is that the show's owner checks a visit of every refund, which no worker's budget for timers counts.

A refund cost 205 µs of CPU at best in the debug build, so 50,000 are 10 s. At a quarter of each epoch, 1.5 s would need 27 workers, or 14 with `discard`. Each `del` reads an entry that the copy lacks, which costs a run and an epoch.
Starting each call on its own entity's worker would save one more run, and is the next design to try.

## Checks

The simulator's `--jobs` keeps a diary of each job's committed calls, and holds the result against it.
Its first run failed on seed 3, with a timer that had not run. The timer was late, not lost: all workers had died, so timers were being screened, and the scenario ended without the wait for timers that every run with timers has.
That wait had been tied to the random application's own timers. It now covers jobs, and the check and its limit are unchanged.
