# Bad code: accuse, try, set aside

## The problem

Functions run inside the worker, on its one engine thread, and every worker waits for every other. A
call that never returns stops the cluster. One that ends the process is worse: it is in the input log,
so it ends each worker that takes over. Dropping the call that was running is not the answer either.
It may have been running on guessed state, or an operator may have killed the worker just then.

## Choice

A worker *accuses* the call in the control log, and starts afresh by `exec`. The next view *tries* the
call on another worker, on validated state. Only an offence there sets it aside. Rulings are fixed when
a view counts, so members agree without a message, and the epoch's plan records what came of them.

We rejected, without building them, a process for each call and WebAssembly with fuel. Both contain
more, but put a boundary on every field access, and the point of the runtime is plain Rust functions.

**Accuse first, then die.** The first sketch had the new process append the accusation. But a dead
worker is evicted 30 ms after it is missed, so the next view would often come first, and lose a worker
to the same call. So a signal handler only holds the engine thread, and a watchdog appends while the
worker still has a pulse. It does so on a spare thread, for two seconds at most, because the call may
hold any lock. One test blocks while holding the lock of standard error.

**What counts as evidence.**

| seen | weight |
|---|---|
| the thread's processor time | full; a freeze adds none |
| the thread asleep | full, but counted in the watchdog's own ticks, which a freeze stops too |
| growth of resident memory during one call | full |
| a fault, an abort or `exit` on the engine thread | full, unless another process sent the signal |
| a note in a mapped file, found after a kill | three trials |

The last is the one compromise. SIGKILL has no sender to ask, so "never blame the innocent" and "set
aside whatever kills its process" cannot both hold without limit. Someone who kills the worker while
the same call runs, and then during each of its three trials, gets it set aside.

The note is written only in a view's first 256 epochs, and for suspects. A store to a mapped page can
wait for the disk, and we want no disk under the engine thread. A killer strikes again right after the
recovery, so this costs at most one more death. It also means that an ordinary kill accuses nobody.

**Trimming.** A cut that announces a checkpoint repeats the docket. An accusation can overtake that cut,
and then a reader that starts at the cut would disagree with one that read both. So every reader takes
the cut's docket, and all lose the accusation alike. It is made again by the next victim.

## Measurements

From sending the batch to its last final reply, in `testing/apps/rogue`: debug build, embedded log, 8
partitions, the default 2 s limit. The machine was shared and overloaded (a load of up to 96 on 32
cores), and a starved thread takes longer to use its 2 s. Ranges are over three or four runs.

| | workers | seconds |
|---|---|---|
| one abort | 3 | 0.25 to 0.40 |
| one SIGKILL, restarted by `up` | 2 | 2.1 to 2.4 |
| one endless loop | 3 | 5.1 to 15.8 |
| one endless sleep, holding the output's lock | 1 | 8.4 to 9.4 |
| 24 aborts | 4 | 3.6 to 9.8 |

Twelve endless loops in one batch took 47 s on 4 workers, all in one epoch, so nobody else was answered
in that time. Now a view with several trials first gives 16 epochs to other calls. The twelve then took
50 s, and another client waited 21.8 s once, 4.4 s once and about 2.2 s eleven times.

That left the long wait: an epoch cannot finish until each of its bad calls has been accused, so about
15 of them broke the promise of 30 s.

## Storms

Code that cannot be interrupted costs its limit each time that it runs, so the only bound on a stop is
not to run the next bad call yet. We do not know which it is, but we know its function.

- *A shorter limit during a storm* only divides the wait, and honest slow calls would keep the storm going.
- *Barring the function* for a while stops the sale, if three purchases of millions are bad.
- *Trials side by side* divide it too, by the number of workers, and do nothing for first accusations.

So from the third case on, a view starts with a respite in which calls of the accused functions draw
lots. One in a million wins at first, and the share doubles twenty times. Losers are shed, which is
`retry` and blames nobody. Other functions run at once. Within the function, as many good calls get
through before the next bad one as there are good calls to each bad one, which is the best that can be
done without telling them apart. A lot is fixed for the view, so sending a call more often gains nothing.
Shedding is in the plan already, so each worker goes by its own clock and nothing is agreed.

With 300 endless loops sent again and again to 3 workers, another client's slowest call took **3.6 s**,
and it made 407 calls in 15.5 s. Without the lots it was still waiting after 120 s. The price is that 24
aborts now take 12.2 s to be set aside, since half of the time goes to others. One run each, on a
machine with a load near 70.

The simulator found two mistakes in the first version, once it drew up to six bad calls:

- The respite was in seconds and a case's life in epochs. With fast epochs, cases lapsed before their
  trials, and two bad calls took turns for ever. A respite now also ends after 1,024 epochs, and those
  are added to the life of waiting cases.
- A lone worker that restarted waited 3 s each time for workers that had been scaled away, and a kill
  got the long respite because some other call had once hung.

Workers killed in one view count as one case here. Otherwise a power cut just after a recovery would
leave a note on each worker, and the restart would refuse purchases.

## Storms on a starved machine

The test with 300 endless loops later failed at a load average of 180: a call waited 43.7 s, against the 3.6 s above. We suspected the rarer checkpoints, the recorded outputs and the new detector.
But the first call was reported only after 32.6 s, and every recovery that the logs still showed took under 20 ms. That is close to the 30 s between idle checkpoints, so we sampled the workers' CPU time in eight more runs, at load averages of 500 to 600:

| runs | the loop was seen running after (s) | first report (s) | longest wait (s) |
|---|---|---|---|
| six that passed | 0.3 to 0.4 | 3.9 to 7.3 | 9.9 to 15.9 |
| one that failed | 0.3 | 9.1 | 30.6 |
| another that failed | 0.6 | 23.7 | 49.7 |

So nothing waits for a checkpoint. A call counts as hung after 2 s of CPU time, and a starved worker needs that long to get it, as in [U9](bugs/U9.md). A limit on wall-clock time would blame innocent calls on such a machine.
The system and the test are unchanged. We did not repeat the measurement on a quiet machine.

One thing does lengthen the wait there, and the earlier detector had the same rule. A worker that is inside a call cannot take up a new view, and after 1.5 s it is evicted as `BlockingOnLog`.
Starved workers report seconds apart, so a restarted one can get a view before the third report has opened the breaker, and then runs one more loop. That added 7 s in one run.
Excusing a worker that is inside a call would avoid it, but then every recovery would wait for the longest step of functions. We have not tried that.

## Replays that differ

Stopping is right, but without a way out a clock read in one function would end a cluster for good.
`--accept-replay-through` takes an epoch instead of being a switch, so that it cannot stay on and hide
the next divergence.

We do not fall back to an older checkpoint when an object is damaged. Checkpoints are incremental, so
the older one nearly always names the same object, and the log behind it is trimmed within seconds.

## What else turned up

- Nothing tied a store to its log. Objects are named by view and epoch, which every log counts from 1,
  so a new log would have overwritten an old store and then cleaned it. Now the store is claimed.
- The logging library reports a failed write with `eprintln!`, which panics if that fails too, as it
  would on a full disk. That report is switched off.
- The snapshot model's last check changed views before it looked for orphans. That made every leftover
  of the random faults "from an earlier view", the easiest rule of clean-up. It now also looks in the view
  that had the faults, and found no leak there.
