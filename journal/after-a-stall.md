# After a stall: a bound that held itself down

This describes the code up to 4f644d1. See [one controller for overload](overload.md) for what replaced it.

`mixed` at 20,000 calls a second had a p99 of 14 s in 2 runs of 14, and always on two cores, though
the engine shed nothing. Timings here are single runs on the embedded log, beside compilers and
other clusters (load average 50 to 100).

## Most of it was capacity

We suspected the windows for crowded entities, calls that were sent again, and oversized epochs. It
was none of them: no entity has enough calls for a line, few were sent again, and epochs stayed
under their usual size. Two cores, shared with the generator, did between 11,000 and 42,000 of these
calls a second, as the neighbours allowed. At 20,000 a backlog may then never clear. At 14,000, after
a stall of 2.5 s, latency was normal within 3 s, even before what follows.

## The rest was the gateway

A congested gateway [holds half a second of work](gateway.md#admission), at the rate that it has
lately seen. But the bound limits that rate. In one run the cluster was 6% busy while the bound sank
to its least and calls were still refused. There are two ways down:

- **A round trip of about half a second**, as in 25 steps on a starved machine. Less gets through
  than the bound was made from, so the next is lower. Now it falls only while calls wait over 1 s.
- **Bursts.** Clients who were refused come back together. One bound's worth gets in each second, so
  the bound halves, and each refusal prolongs the congestion. Now a refusal does that only while
  calls wait over 250 ms.

Calls refused from 5 s after a stall of 2 s, by the real ledger in simulated time, at a tenth of the capacity:

| | epochs of 200 ms, over 4 s | a burst each second, over 3 s |
|---|--:|--:|
| without the first rule | 3,620 | 0 |
| without the second | 0 | 54,081 |
| **with both** | 0 | 0 |

For bursts we first left idle time out of the rate (8d78b0a). That did nothing once a trickle of
calls kept the cluster from ever being idle.

The price is that calls in a lasting overload may wait up to a second, not half of one. Offered 60,000
a second on two cores, old and new both did about 30,000, and were normal within 2 s of the load dropping.

## Long epochs in an overload

An epoch takes up to eight times its usual input when steps are slow. That was meant for networks, but
an overloaded machine has slow steps too. `all-buy` offered 700,000 a second, on 12 workers, in three
alternating runs, over three seconds of each:

| most stretch on one machine | an epoch | thousand calls a second |
|---|--:|--:|
| none (fe57112) | 23–34 ms | 403, 348, 395 |
| twofold | 56–87 ms | 449, 347, 393 |
| **eightfold** | 214–321 ms | 409, 489, 486 |

We expected to remove it. But an epoch is that large only behind a backlog, where a call's wait is the
backlog divided by the rate. So it stays, though three noisy runs are thin evidence.

**The evidence was too thin.** The quickest step has work in it too, so large epochs kept themselves large. After
a kill, `sale` then fell to the rate that was offered, and one backlog never drained. Epochs of 4,400 and 9,100 calls
later gave the same 485,000 a second on 8 workers, and epochs of 18,000 and 51,000 gave 708,000 and 723,000 on 16.
So the stretch now follows only what a step waits (0f8a56e). Between machines that should lower it by about a quarter,
which we have not measured.

## The size of a cut

A cut is one record, of at most 8 MiB, and its [plan](plan.md) has up to about three bytes for each
call, beside 1 MiB of hints. Nothing bounded the calls: the input grows with the workers, and
carried transactions add to that. Now an epoch takes at most 16 MiB, which is 1.4 million of the smallest
calls, and takes none while over 500,000 are carried. That comes to under 7 MiB.

This is arithmetic, and no run has reached either limit. Each shard may always give one record, so
with more than about 100 shards, where the default is 8, full records of the smallest calls could
still exceed it.
