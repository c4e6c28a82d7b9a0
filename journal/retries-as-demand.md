# The shop's collapse in overload

## The problem

Beyond capacity, goodput should stay at 90% of the best. [The shop](shop.md) finished only 22,000 to 28,000 purchases a second when it was offered 60,000.
We guessed that larger epochs caused more reruns, which made epochs larger still. **That was wrong: the epochs were tiny.** A line for each epoch from the sizer showed it.

The cluster keeps a flood's part of each epoch small, so that other calls stay quick. A flood was any flow with five refusals for each call that ran, beside *any* other call in the last 750 ms. The shop met both conditions:

- Its clients retry, at first after 10 ms. So any lasting overload soon has five refusals for each call.
- One call in 10,000 changes a price.

A flow that is held back runs fewer calls and gets more retries, so the state keeps itself. Its floor is what the cluster did before, which is nothing when a sale opens.
The sizer also takes a small epoch's overhead for work, so its estimate of the rate falls too.

## Three suspects

These are 20 workers on a 32-core VM, in seconds 4 to 9 from a cold start. The host was busy in all three runs, and very busy in the first. Each row changes one thing. The answers were not checked.

| | offered | thousands a second | calls an epoch | runs a call | workers' µs a call |
|---|--:|---|---|---|---|
| before | 60,000 | **1.9, 4.3, 2.2** | 215, 29, 19 | 1.29, 1.19, 1.29 | 3,352, 2,089, 3,159 |
| no flow is held back | 60,000 | **2.6**, 32, 24 | 332, 1,057, 860 | 1.32, 1.03, 1.04 | 2,437, 436, 486 |
| the same | 40,000 | 32, 35, 21 | 684, 967, 748 | 1.03, 1.02, 1.04 | 482, 427, 534 |
| none held back, and a function's budget is 224 ms, not 24 | 60,000 | 6.2, 27, 16 | 413, 821, 397 | 1.15, 1.03, 1.05 | 1,153, 465, 595 |
| none held back, and an epoch has at most 24 ms of work | 60,000 | 2.2, 27, 19 | 114, 714, 495 | 1.27, 1.04, 1.05 | 2,632, 472, 547 |

So the collapse was far deeper than the mean of a whole run had shown. The slow runs' extra reruns fit each worker's first read of each show.
The budgets count wall time, and on a starved machine they defer a tenth to a quarter of the calls. But they waste no run, and a larger budget showed no gain, so we left them.
A host that takes the CPUs away defeats every variant. That probably explains the p99 of 13 s that the shop once had at 20,000 a second, together with this collapse. We did not trace that run.

## The options

| option | |
|---|---|
| Never hold a flood back | Rejected. In the gateways' test bed, other calls beside a tenfold flood take about 100 ms instead of 30 |
| A gateway remembers the IDs that it has refused | Not built. A retry goes to the next gateway, so each would count it once |
| Hold it back only for one other call in 1,000 refusals | Built. It broke a test that protects 50 calls a second beside 200,000 |
| **The same, for one in 5,000** | Kept. Five calls a second beside a tenfold flood had halved its goodput, from 18,154 to 8,948, and now cost it nothing. Their p99 rose from 26 to 101 ms |
| **A client marks its retries, and their refusals are not counted** | Kept. It removes the cause, for any share of other calls |
| Judge a flood by its rate before it was held back | Built, in commit d7ee760b. It should end a state that was entered by mistake, but we saw no further gain |

The figures of the fourth row were taken with one in 1,000, and a test holds the kept rule to 90%. In the test bed, twice and three times the capacity with retries, beside 1,000 other calls a second,
gave 12,185 and 12,072 commits a second unmarked, and 18,602 and 18,648 marked.

Then three Python workers got 5,000 calls a second, of a function that sleeps for 0.7 ms, with 5% of other calls. That is three times their capacity. The clusters ran side by side, at a load average of 400 to 500.

| | calls a second | calls an epoch |
|---|---|---|
| before | 387, 437, 414 | 4, 4, 4 |
| only for one in 5,000 | not run, 490, 373 | 5, 4 |
| **and retries are marked** | 1,332, 1,611, 1,646 | 77, 86, 85 |
| and judged by its earlier rate | 1,523, 1,468, 1,658 | 82, 81, 87 |
| never held back | 1,666, 1,730, 1,721 | 86, 86, 86 |

The marks at first seemed to do nothing, because we had not rebuilt the load's client. The switches and scripts are in commit 60926486.

## The kept rules on 20 workers

Commit ddd5a903 is from before them, and c0bb9baf has them among other changes. They took turns, measured as [the three suspects](#three-suspects) were, on a host that took at most half a core on average.

| offered | | ddd5a903 | c0bb9baf |
|--:|---|---|---|
| 60,000 | thousands a second | **4.6, 7.5, 6.4** | 34.7, 33.0, 40.9 |
| | calls an epoch | 28, 41, 32 | 1,191, 610, 1,086 |
| | workers' µs a call | 2,323, 1,576, 1,812 | 469, 467, 402 |
| 40,000 | thousands a second | **13.1**, 43.2, 42.5 | 40.2, 37.9, 41.8 |
| 60,000 for 4 s, until all are answered | p50, ms | 4,739, 5,554, 3,850 | 871, 653, 633 |
| | p99, ms | 9,978, 10,486, 8,577 | 6,205, 6,238, 6,115 |

Only the last load's answers were checked, and all were right. A rate above the offered one is the cold start's backlog being worked off.

**The collapse is gone, but two runs of three miss the 90%.** Goodput at 60,000 is 86, 87 and 98% of that at 40,000. The load's client then takes four of the same cores instead of two, which may be why.
At 40,000 the old code collapsed once, and was ahead of the new in the other two runs. The scripts are in commit 871fa506.

## What it leaves

- On three starved workers, offered about eight times what they could do, the shop was still held back in 9, 36 and 50% of its epochs, against 32, 56 and 76% before.
  That is a true flood, and at such low rates one other call is still enough.
- **From about five times the capacity, goodput falls below 90% on purpose** if there are other calls. It falls to half in the test bed, and much further for dear calls on many workers.
- The TypeScript client mixes retries with new calls, and marks none. Neither do single calls over plain HTTP. Retries that pass the gateway and are shed by a worker still count.
