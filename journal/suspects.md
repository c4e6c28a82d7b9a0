# One record for suspects

## The problem

[Crash reports](bad-code.md) and [strikes](bad-input.md) were two tables, with two clocks and two formulas for a delay. [Three faults](slow-calls.md) were open too: lost machines started
screening, a harmless call shared a batch with poison, and one slow call held others up for 16 s.

## One table

A request that was running when a worker failed is a suspect, and is retried apart from the others. If its own code fails again alone, it is set aside. If workers only keep dying, it is held, for longer each time.

A crash report and an open batch are now two kinds of evidence in one `Suspect`, which has one `hold` and one clock for it. A reported call's hold used to begin anew in every view.
It still does after an unexplained failure, since the killed worker reports only once it has restarted, and the call would kill the next one meanwhile.
The merge saved only 36 lines, and changed no transcript. We did not merge these, and built none of them:

- *One counter.* A killed worker reports after its eviction, so one kill would count twice. And a harmless call with four kills from outside would be held for 80 s after one failed batch.
- *One lifetime.* Members must agree on the epoch in which an isolated retry ends, so reports count in epochs. A failed batch keeps all timers screened while it is remembered, which at 140 ms an epoch would be 20 minutes instead of 70 s.
- *Screening alone.* It needs seven or eight crashes where a report needs two.

Old checkpoints open, with their reports, the calls set aside and the count of failures. Their strikes are dropped. Those lasted 12 minutes at most, and no answer depends on them.

## Evidence for screening

The log could not tell a lost machine from a killed process, but the coordinator can: the first is silent, and the second refuses connections. So an eviction's view now says whether it `follows_outage`.
Such a view makes no suspects and counts as no failure, up to four times in a row. At first there was no such limit. An independent check showed that input which
only freezes a process or breaks its links was then never screened. Now it is, after seven views. A dead process, a hung engine, a cut that is too large and a fresh start all still count.

Trusting silence alone would be unsound. A large process closes its sockets only after its memory is freed or its core is dumped, so it may be evicted as silent. Its successor gives it away:
no eviction is an outage while a newly started worker waits. The price is that a machine which is lost just then falls back on the four excuses, as do processes that are killed from outside.

## The mixed batch

A suspect function's hold, and its batches apart, covered only its *new* requests. Poison from an earlier crash had a hold of its own, which ended sooner. On a loaded machine a recovery takes long enough for that,
and the old poison then ran in the very batch that was meant for the harmless calls. The transcript `screening_functions` shows that batch without the fix.

The function's hold and turn now cover all its requests, and a further failure of any of them renews the hold.

We took that for the whole cause, and were wrong. Run side by side, 1 copy of the test in 12 still failed at a load average of 150, and 3 in 24 at 300. A trace of the batches showed the same in all three.
The poison's function had failed once, and a function ran apart only after two failures. So a view's second batch mixed it with a repeat of the harmless call, whose client had timed out. Both were then held equally long, and the poison came back first.
A function now runs apart from its first failure on. Its hold still takes two. Then 24 of 24 passed, at a load average of 380. That is one round, so the known issue stays.

## A slow call

Three workers, a debug build, a load average of 200, one run each. A client adds in a loop, and usually waits for under 32 ms. The slow call sleeps for 0.6 s and then follows a chain of entities.

| | the chain | its outcome | after | the other's longest wait |
|---|---|---|--:|--:|
| all runs get 8 times `--call-time` | 2,000 | `set_aside` | 17.5 s | 1.8 s |
| **runs of over 250 ms count fourfold** | 2,000 | `set_aside` | 4.8 s | 1.8 s |
| either | 4 | committed | 3.0 s | 1.8 s |

The cost is that such a call now manages about seven runs, where it had 27. The error points to jobs.

**The goal, twice the usual p99 after the first stop, is missed.** A function cannot be interrupted, every step waits for every worker, and a reply takes three epochs, each of which has a slow run. We rejected these unbuilt:

- *No second long run.* That meets the goal, but a first run lacks whatever other workers own. Every call of over 250 ms that uses another entity's result would abort for good, or not, by placement. The last row is such a call.
- *A lower limit for short runs too.* Those stop nobody for long, and a long chain needs hundreds.
- *A pause of a hundred times each run.* The last row would take four minutes, and a call that waits loses its copies.

What would meet it is to run a slow call on another thread, on copies, and to commit its writes if its reads still hold.

### Beside the shop

Three Python workers sold 500 tickets a second, open-loop, in one run of a release build at a load average of 70. The sale's usual p99 was 41 to 48 ms. These are its p99s in ms, beside one caller:

| the call | its outcome | while it runs | while its ID is repeated | while new such calls follow |
|---|---|--:|--:|--:|
| sleeps for 0.6 s | committed in 0.7 s | 786 | 28 | **1,112** |
| calls 30,000 entities | committed in 0.9 s | 933 | 65 | **1,339** |
| sleeps, and follows a chain of 2,000 | `set_aside` in 5.4 s | **3,632** | 36 | **3,344** |

So a repeat costs nothing, but each new call costs as much as the first. `/v1/suspects` listed the third call after 0.67 s. Cancelling it then ended it after 1.4 s in all, which was also the sale's longest wait.
While functions run on the engine's thread, the least possible wait is one run, here 0.6 s, and the goal is 0.1 s. A longer rest for the function would spare the sale, but would stop that function's quick calls too, so we did not build it.
