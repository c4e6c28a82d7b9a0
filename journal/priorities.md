# Priorities, places and a visible overload

## The problem

A fans' application found four faults in an overload.

- Clients had a p99 of 7 to 9 s, while `status` and the console showed 300 ms and green. They counted only the attempts that finished.
- The first to come went last. Of 48,000 fans in a waiting list, arrival 1,387 got place 47,615.
- After stalls of the log, 5,751 of 147,967 calls that got `overloaded` had committed.
- A job, a bulk load or millions of timers made the purchases' p99 up to 25 times the usual. Nothing could say that a call mattered more than another.

All timings here are single runs of optimized builds on 32 shared cores, at a load average of 40 to 90. The *test bed* is real gateways and readers around a model of the engine, in simulated time.

## Places

| option | |
|---|---|
| A signed ticket in each refusal | Not built. It works at any gateway, but needs a key and a clock that gateways share, a change in every client, and a line for each refused call, where [one line now refuses a batch](million.md#refusals-were-most-of-what-gateways-sent). |
| Hold each call in the gateway until its turn | Not built. The order would be exact, but each waiting call holds its request, and refusals are no longer prompt. |
| **The gateway remembers when an ID first came** | Chosen. Nothing changes on the wire, so there is nothing to forge, and `curl` gets its turn too. It also tells the gateway how long clients really wait. |

Waiting calls are away, so the gateway cannot pick the oldest. It names a *front* of the line, whose calls pass when they come back.

In the test bed, 120,000 calls come in 8 s, at three times the capacity. The figures say how far calls ran from their turns, in seconds of the cluster's work.

| | gateways | p50 | p90 | p99 | most | all done in |
|---|--:|--:|--:|--:|--:|--:|
| no places | 1 | 4.6 | 11.8 | 16.9 | 22.7 | 27.1 s |
| the front grows while allowance is unused, which anyone may take | 1 | 0.4 | 1.2 | 3.0 | 13.4 | 28.1 s |
| **it is sized by its attempts, and only calls near it take the rest** | 1 | 0.5 | 1.1 | 2.3 | 4.4 | 28.5 s |
| no places | 3 | 4.6 | 11.8 | 17.4 | 23.0 | 27.0 s |
| **the kept rule, and clients try gateways in turn** | 3 | 1.0 | 3.0 | 6.8 | 10.8 | 27.4 s |
| clients go back to their first gateway, four times in five | 3 | 1.6 | 3.7 | 6.0 | 13.2 | 27.2 s |

Then two real workers got 30,000 calls of 0.9 ms in 5 s from the Python client, which is four times their capacity.

| | gateways | p50 | p90 | p99 |
|---|--:|--:|--:|--:|
| gateways of commit ce73e74d | 1 | 6.1 | 13.6 | 18.6 |
| the first rule | 1 | **6.6** | 20.1 | 39.7 |
| sized by its attempts | 1 | 1.0 | 5.2 | 11.1 |
| and only calls near the front take the rest, two runs | 1 | 1.5, 3.2 | 4.6, 10.2 | 12.5, 14.1 |
| **and a flow stays throttled while its line is long,** two runs | 1 | 1.3, 1.7 | 4.3, 5.5 | 6.3, 12.3 |
| gateways of commit ce73e74d | 3 | 5.3 | 12.9 | 18.5 |
| only calls near the front take the rest | 3 | 3.3 | 9.2 | 15.6 |
| and clients go back to their first gateway, two runs | 3 | 5.8, 2.8 | 16.5, 8.9 | 27.1, 17.0 |
| **in turn, and a flow stays throttled,** two runs | 3 | 2.5, 2.8 | 8.3, 8.3 | 14.6, 15.0 |

- **The first rule passed the test bed and did nothing for a real client.** That sends its retries in a few large batches. Allowance piled up between them, so the front grew to the whole line. That run also took 56 s instead of 22, and we did not find out why.
- **With three gateways and a slow function, the order is still rough.** Each gateway passes at least 1,000 calls a second, here twice the capacity in all, and workers shed the surplus without regard to places.
- **Going back to the first gateway did not help,** and the next commit took it out. We think that each gateway's line then moves at its own speed.

### What it costs beside serving the newest first

Goodput is 1 to 5% lower in the test bed, and there are 8 to 13% more attempts. The real price is that nobody is quick. Without places, a third of the calls pass at their first attempt, and others wait until the crowd is gone.
With them every newcomer waits for the whole line. If that is longer than the clients' timeout, calls run just as their clients give up. So a crowd should join with one cheap call, as in [the guide](../docs/guide/overload.md#a-waiting-room).

A refusal now costs a keyed hash and two short locks, where it wrote nothing shared. A call of a flow that is not throttled costs one look at its function's priority, and two bits of its ticket.

Clients paused for 10 ms after `overloaded`, and so made seven attempts in their first second. They now begin at 160 to 320 ms, and make three.

## Priorities

A priority is a weight of 32 or 1/32 in the queues that exist: at the readers, and for the log. A flow's queue counts as shorter by the same factor, which decides who is shed. We did not build strict priorities, since they need a floor against starvation beside them.

In the test bed a function needs 14 of the cluster's 18 calls a millisecond. As an equal of one that asks for 10, it loses calls. With the higher priority it loses none, beside 10 or 100, and the other still gets 2,600 to 4,000 a second.

Weights do nothing for latency, since a backlog fills each epoch to 16 ms of work. So beside other calls, background calls get only as much work as an epoch spends waiting, and at least 2 ms.

## Timers took several times their budget

We expected the extra time for late timers to be the cause. But beside 5M timers the purchases' p99 reached 96 ms within two seconds, before any timer was late enough for that.
The engine charges a timer its own run and 3 µs, and not its visits to other workers. The budget is a quarter of the last epoch, so at four times the charge it feeds itself up to its bound.
Each worker now compares the busiest worker's real time with the budget, and divides by the difference.

These are 20,000 purchases a second on six workers. The old build's controls had a p99 of 32 and 53 ms, and the new one's 18 and 15, so the machine was busier for the old.

| beside | p50, p99 in ms before | after | its own speed before | after |
|---|---|---|---|---|
| a job of 500,000 calls | 55, 124 | 13, 32 | 11.7 s | 12.4 s |
| a bulk load that is marked as background, with at least 0.5 ms | 71, 139 | 7, 21 | 182,000 rows a second | 39,000 |
| 1.5M timers at once | 74, 183 | 17, 39 | the last was 7 s late | 14 s |

**Yielding halves the timers' rate, and they must run within 30 s.** So a worker yields only as far as all its pending timers could still run in 26 s. With 5M timers on six workers that leaves little room, and **the target of three times is missed.** The last ran 26.1 s late, and the purchases' p99 was 137 ms against 24 alone.
Before, it was 170 to 240 ms for ten seconds. That run then stalled for a reason that we did not trace, and its last timer was 43 s late. The table's rows are from before this rule, and before the least work for background calls rose to 2 ms.
To do better, a timer must get cheaper. Timers that are pending but not due count too, since the index cannot count those that are.

## `overloaded` for a call that ran

Reading found four causes. A gateway that had appended a call twice passed on the refusal of either copy. A new view reads again each record that no cut has finished, with the calls that were shed from it.
A large reply that found no room was replaced by `overloaded`, and so was a batch that was cut short. A refusal now waits until cuts have finished the call's only copy, which is usually the next sweep, within 10 ms. All other cases get `unavailable`.

## What it leaves

- The throttle's special cases are all still there: the mix, the flood's small share, and the header for retries. Each protects a test that weights and places do not.
- Calls that a slow function's budget sheds, and requests that a full gateway refuses unread, are counted but have no places.
- Reads have no priority. A bulk load that is not marked, and is not `import`, is ordinary calls.
- `status` shows one gateway's refusals.
