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
| How far ahead? | Everything at once. A fixed window. A window by rate. | About 0.4 s or 16 steps of the recent rate, from 512 to 32,768 keys. Nine million timers at once would take a gigabyte, and no fixed window suits both a 2 µs and a 10 ms function. |
| What if a step aborts? | The job dies. A second timer watches. | A watch, once a second. A step does abort if a map's values suddenly grow from nothing to a megabyte, since a range may return 16 MiB. It is then made again with 15 entries. |

Late timers get up to three times as much of an epoch as calls do. A job's calls are left out of that lateness, or a slow job would earn time from clients.

The counts change when an epoch closes, not at each call's position, and the oracle models that. A cancellation therefore does not finish the job itself. It sets a last step, which is always in a later epoch.

## Speed

**The target is missed.** [The shop](earlier-figures-2.md#the-refunds) has the current figures. The first runs shared 32 cores with compilers, at load averages of 25 to 290, so the counts below say more than the times.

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

### What limited it

Commit e798b96b prints each step, each epoch's budget, and a sample of the reasons for deferrals. It found one limit on a busy machine, and another on a quiet one.

1. **The window.** A key takes about five steps, or 12 epochs, from being read to being counted. With epochs of 40 ms that is longer than the lead of 0.4 s, so the window sank to its least, 512 keys.
   That made 50 calls an epoch, and a lane's transaction for every two keys. The lead is now at least 16 steps, and a step reads only once a quarter of the window is free.
2. **Three attempts for each call.** A worker's budget was 2 ms, and a refund cost 190 µs, so it started ten in an epoch. The first attempt ran on a [typical row](predictions.md), which was another order's, and so visited the wrong section and fan.
   The second had the order, but `del` found no seat in the section's typical row. Now a job's call fetches its entity instead of running on a prediction of it. And a typical row has any key, if the run that it came from found all of its own.
   That also saves an epoch for a client's call that removes an entry.

The job's own entity, the index's shards and the serial lane were suspected, and held up almost no call. These are 50,000 refunds on a quiet machine, with 16 workers and a sale of 5,000 a second, whose p99 was otherwise 15 to 22 ms:

| | seconds | the sale's worst p99 of a second, ms | runs a call | lanes' fills |
|---|---|---|--:|--:|
| before | 4.25, 6.46, 4.46 | 51, 59, 51 | 3.6 | 14,000 to 17,000 |
| 1 | 4.38, 4.41, 5.29 | 51, 56, 57 | 3.1 | 4,400 |
| 1, and half of each epoch (dropped) | 5.23, 6.81, 7.47 | 414, 447, 443 | 3.5 | 2,700 to 3,300 |
| **1 and 2** | 1.98, 6.43†, 1.94 | 82, 619†, 96 | | |
| 1 and 2, and half of each epoch (dropped) | 1.73, 7.13†, 1.65 | 166, 859†, 167 | | |

† The host was busy. The first three rows also paid for printing their counts. The last two are commit 149a293c, which has their script.

We took the window for the whole cause, but on a quiet machine it gains no time by itself. With both changes, 8,000 refunds on the busy machine took 58 epochs instead of 157, and 2 of the sampled deferrals were conflicts, instead of 249.
The two halves of change 2 were not timed apart. A larger share without it was slower, because refunds then failed late, became strict and went to the serial lane.

**The faster job costs clients more while it lasts:** five or six times their p99 for two seconds, instead of nearly three times for four or five. The likely cause is that the budget counts only a call's own runs, and not the checks of its visits by other workers, which are now most of its work.
Charging those to it would lower the p99 and lengthen the job. To meet both targets a refund must cost less still, for example by starting on its own entity's worker.

## Checks

The simulator's `--jobs` keeps a diary of each job's committed calls, and holds the result against it.
Its first run failed on seed 3, with a timer that had not run. The timer was late, not lost: all workers had died, so timers were being screened, and the scenario ended without the wait for timers that every run with timers has.
That wait had been tied to the random application's own timers. It now covers jobs, and the check and its limit are unchanged.
An independent check read that change. A lost timer still fails the run, since waiting only makes it more overdue, and the watchdog bounds the wait. The wait also covers `--actions` and `--indexes`.
In those three, a timer that is merely late at the end now passes, as it always has in `--timers`.
