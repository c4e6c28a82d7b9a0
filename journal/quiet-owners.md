# Do fresh choices find quiet owners?

## The problem

Every step waits for the slowest machine, and on shared hosts [that is whichever one is losing its cores](where-the-time-goes.md#the-commit-path-of-b852ea0f). In a model without state, using only the machines that had just been quietest gained about three times.
But the product had confirmed that only with choices that were over 10 s old, and those were often wrong. Load itself might bring the noise on, and then no choice could escape it. So we tested the premise before we built on it.

## The test

A crude build had the five steps of b852ea0f, and handovers. It had no thin LTO, and no relief. Twelve machines with eight workers each formed four teams of three, and every member of a team kept a copy of its partitions.
One coordinator scored each machine by the round trips of the pings that others send it anyway. It replaced an owner once its score was more than some factor times a teammate's, plus 0.5 ms, and at most every 300 ms.

Each run was 30 s of the sale at 250,000 calls a second, on a new cluster with 9.8M entities. The machines and the limit are [those of the tables](where-the-time-goes.md#the-commit-path-of-b852ea0f). The runs are in the order in which they ran, within 13 minutes.
All passed their checks, and refused nothing. The limit is the lower of two, on all twelve machines.

| owners | factor; smoothing, s | p50 / p99, ms | the limit | cores lost by the worst owner; by the worst of 12 | the choice's age, s: median, most | each handover's pause, ms |
|---|---|--:|--:|--:|--:|---|
| the best four | 1.3; 0.25 | 56 / **852** | 11 / 32 | 0.9; 3.8 | 4.5, 12 | 193, 201, 113, 67, 61 |
| all twelve | | 395 / **807** | 13 / 58 | 4.9; 4.9 | | |
| the best four | 2; 1 | 76 / **264** | 13 / 50 | 0.7; 3.4 | 28, 43 | none |
| the best four | 1.3; 0.25 | 67 / **309** | 6.2 / 27 | 1.1; 4.6 | 3.0, 11 | 63, 53, 232, 159, 97, 79 |
| all twelve | | 184 / **595** | 4.6 / 17 | 4.1; 4.1 | | |
| a fixed four | | 273 / **999** | 5.3 / 18 | 3.3; 3.8 | | |
| a draft of the real rule, which kept four | 2; 0.25 | 59 / **190** | 7.7 / 34 | 1.2; 4.2 | 8.8, 22 | 139, 125 |
| the best four | 1.3; 0.25 | 57 / **188** | 7.5 / 29 | 0.8; 4.5 | 4.9, 15 | 83, 49, 44, 168 |
| all twelve | | 169 / **451** | 5.2 / 17 | 3.9; 3.9 | | |
| the best four | 2; 0.25 | 72 / **195** | 7.1 / 30 | 1.3; 3.6 | 12, 23 | 46 |

Lost cores are the kernel's stolen time, of eight cores. We took the worst machine four times a second, and give the mean. A choice's age is the time since the last handover. The scores that kept it in place were always fresh.
A pause lasts from the last cut before a handover to the first after it.

## What it shows

**The premise holds.** Under the product's own load, the worst chosen owner lost about one core, while the worst machine lost four. The median run had a p50 of 63 ms against 184, and a p99 of 230 against 595.

**The choice gains that, and not the smaller number of machines.** A fixed four were no better than all twelve. That is one run.

**The noise moved slowly.** A good choice lasted for seconds or tens of seconds. The calmer settings made no more than two handovers, and their owners were about as quiet.

**The pauses are the next thing to cut.** The median was about 90 ms, which is four or five epochs, where one append and one step should do.
Away from handovers, the median tenth of a second had a p99 of 79 to 132 ms, against 222 to 524 with all twelve. Near them it had 100 to 185.
The one bad run owes its p99 to its first three seconds, in which two handovers met the start of the load. No later tenth of a second passed 186 ms.

**It is not enough alone.** The best runs were still six times the limit. In those, a mean call spent 5 ms reaching a worker, 8 waiting for an epoch, 21 in its five steps and 20 waiting for its cut.

**The load's own machine lost 0.5 to 4.3 cores.** The mean call took 6 to 45 ms longer there than in the gateways. The run of four owners without a handover lost the most, and inside the gateways its p99 was 93 ms.

## A longer run collapsed

We first let five policies take turns of 10 s within one run of 160 s, with 34M entities. Narrow turns mostly had a p99 of 80 to 200 ms. But the run never finished, so it has no check and no exact figures.

- **The log's busiest replica lost 2 to 2.8 cores for 26 s,** while the policy made 14 handovers in ten seconds. Their appends took 100 to 300 ms, and each new owner read the backlog from that replica again. 5.9M calls were refused, while the owners were mostly idle.
  So quiet owners need a quiet leader, and a handover must not add to a backlog's cost.
- **The last 15,000 retries then starved for over four minutes,** until we ended the run. Their IDs had to be looked up in the store, and the crude build dropped its cached indexes at every checkpoint and view.
