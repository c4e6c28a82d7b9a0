# Slow functions run in helper processes

## The problem

Every worker waits for every other in each step, and a function ran to its end on the engine's thread. Beside 20,000 purchases a second on six workers, one call in 1,000 that took 50 ms raised the purchases' p50 from 5 ms to 101 to 129 ms.
As a read it raised it to 200 ms, and an endless read stopped all commits for 6 s. [Budgets and rests](slow-calls.md) only bounded how often that happened.

There are three questions: how the step gets its thread back, where the work goes on, and how its result joins a later epoch.

## Getting the thread back

The hard case is a Rust helper function outside `#[functions]`, such as a loop on the clock or a sleep. It has no check that could interrupt it.

| option | |
|---|---|
| Leave the run on its thread, and go on with the engine on another | Not built. The engine's state is on that stack, so the engine must become a coroutine that changes threads. The compiler keeps the addresses of thread-local variables across the switch, and the allocator has some. Each use of a scope would also need a check, about 2% of a purchase by a count on paper. An endless run could still never be freed, and in Python it keeps the interpreter's lock. |
| Give each run a stack and thread-local storage of its own, and preempt it by a signal | Not built. It is sound, but each run pays for the switch, and what it allocates is freed by another thread. |
| Jump out of a signal handler | Not built. The run may hold any lock, and leaks all that it has. |
| `fork` at the slow moment | Not built. The parent must still abandon the run, and copying a worker's page tables takes longer than the stall. |
| Run every function on another thread | Not built. The sale would pay two wake-ups in each step. |
| **Decide before the run, by the function's record** | Built. |

So a function that may be slow starts in a helper, and the step waits there for 1 ms. A quick call then finishes in its usual epoch, and a slow one is left behind. That also serves a function that is slow only for some arguments.

- **A new Rust function starts in a helper,** for 128 questions. So one that is always slow, or endless, never stalls a step for over 10 ms. Python needs no such trial, since its loops can be interrupted, and its helper takes a second to start.
- **A function that has proved quick runs in the step,** and costs one test of a flag. The watchdog, which ticks every 25 ms anyway, interrupts it. If that is impossible, it stalls one step, and all workers then learn of it.
- **How long it then stays in helpers is the ski-rental problem.** A slow run earns one question for each 8 µs that it took. A fixed minute would let one hiccup cost the sale a multiple of its capacity.
- **Only a request that was slow twice, in the step and then in a helper, is announced to other workers.** On paper, announcing each slow run in a helper sustains itself on noisy machines: 96 workers then each spend as long in helpers as the stall took, and one of them meets the next stall.

## Joining a later epoch

| option | |
|---|---|
| The helper runs the whole transaction on copies, and returns its reads and writes for owners to validate | Not built. All that it touches can then conflict, also after the slow part. `compute(); promoter.credit()` needs a hot entity and `compute(); self.after(..)` needs the time, so both would end up in the step. It repeats the slow part for each entity that it discovers, and the commit rule needs a second kind of visit, for roots. |
| **The helper asks the engine for everything, and a later run repeats that dialogue** | Built. It sits in the one place that invokes a function, so runs, checks, timers and reads all get it, and the commit rule does not know. The price is a round trip for each question. |

The time and the random numbers of an earlier epoch are never accepted. A transaction with a later position would see an earlier time, and the plan would have to record stamps for a replay.
So a call that reads them before its slow part still runs in the step. That is the largest gap that is left.

Slow calls on one entity would all start together, and all but one lose. So the first loser gets the entity's *turn*, and others wait without running. Only one that loses all the same runs in the step.

## Measurements

Six Rust workers took 20,000 purchases a second, on twelve cores of a machine that others kept busy. Each row is one run of 5 s, in this order, on one cluster. The control drifted from 6 to 9 ms meanwhile, so the table shows no ratio to within a half.
No worker restarted. The slow functions were outside `#[functions]`, and so could not be interrupted.

| beside the purchases | their p50 | their p99 | its own p50 |
|---|--:|--:|--:|
| nothing | 6 ms | 28 ms | |
| 20 calls a second of 50 ms | 6 | 14 | 59 ms |
| 2 calls a second of 500 ms | 6 | 12 | 509 |
| 20 reads a second of 50 ms | 6 | 14 | 58 |
| 2 reads a second of 500 ms | 9 | 17 | 512 |
| 20 calls a second that sleep for 50 ms | 9 | 19 | 64 |
| 2,000 quick calls a second | 9 | 17 | 10 |
| the same function, now with one call in 100 of 50 ms | 12 | 81 | 13 |
| 15 a second on one entity, which each reads before its 50 ms | 12 | 30 | 64 |
| 20 callees a second of 50 ms, whose results are not used | 11 | 24 | 74 |
| the same, with results | 10 | 24 | 70 |
| 20 timers a second of 50 ms | 10 | 20 | |
| 20 calls a second that read the time before their 50 ms | **39** | 89 | 2,600, and 8 of 100 got `retry` |
| two endless reads | 10 | 17 | `set_aside` after 2.1 s |
| two endless calls | 12 | 24 | `set_aside` after 4.2 s |
| nothing | 9 | 18 | |

Not measured: Python's latency, a quiet machine, and the instructions of a purchase. `engine-bench count sale` should show a few tests of flags for each run and each function.

## Off in Python

Half an hour of checks found two wrong answers, both from state that a Python process keeps outside the dialogue. A call that came back missed its caller's unsaved lists.
And a first import ends its run so that the engine repeats it, but the repeat went to another process, imported again, and the call aborted with `too_deep`. Both are fixed ([W200](bugs/W200.md), [W201](bugs/W201.md)), but there may be more of their kind.
So a Python worker has no helpers unless `--helpers` is given. Before that changes, all of Python's tests should pass with every function forced into a helper, and with functions that change sides at random.

## What remains

- The overdrafts and rests of `commit/budget.rs` are still there. They now matter only to a run that stays in the step, and overlap with the rest of a call that insists. One rule could replace both.
- Random numbers could come from the request instead of the epoch. A call could then draw them before its slow part.
- A transaction that is slow because it makes thousands of quick calls stays in the step.

## What failed

- **Turns deadlocked twice,** which the random programs found within 450 seeds. A call that waited for a turn kept the last helper, which the turn's owner needed. And two owners on two workers each waited for the other's check. A waiter now gives up its helper, and a turn lasts only while its owner's helper works.
- **An addition that overflowed was read twice** in a helper and once in the step, so the sampled second run reported correct functions as not deterministic.
- **Waiting refunded a call's time,** as it does for one that loses its copies. So a call whose slow runs add up took over a minute to be set aside.
- **An endless read was never answered** to a client that gives up after 2 s, since each attempt started again. A worker now remembers the last 256 such reads.

## Tests

`slow_calls_give_the_serial_replies_and_the_usual_digest` and the simulator's `--slow` use helpers that are late, busy and lost at random, and a watchdog that interrupts at random. Both run the real code of a helper.
The tests of calls that take a worker down now start their workers with `--helpers 0`, and are otherwise unchanged. A function that has been quick, or that crashes its helper, still takes that path.
