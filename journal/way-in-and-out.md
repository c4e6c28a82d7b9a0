# The way in and out: messages, hand-offs and slow gateways

## The problem

On 96 workers on 12 busy machines, a call took 10 to 22 ms to reach a worker, where a model with the same sockets took 3 to 5. Each message between machines cost about 0.5 ms of CPU time there, whatever its size.
One thread of each gateway read a message from every worker in every epoch, and also had to send the previews. And clients took gateways in turn, so the worst one set the p99.

## How we measured

A quiet 32-core machine ran 24 workers as four machines with `--step-delay 1ms`, three gateways, and three replicas of the log whose syncs took 3 ms longer. The load was `sale` at 100,000 calls a second, and every answer was checked.
A change was switched off in every other half second of one run, in the commit "Switch each change on the way in and out within one run". Each figure is the mean of 13 pairs with its standard error, in each of three runs.
A *noisy* gateway was stopped for 20 ms and then ran for 30, both on average.

We first tried this on a machine that was compiling, with a load average of 40 to 90. The errors were 2 to 6 ms, and held replies seemed to lose. Nothing could be concluded from it.

All of it together, with [held replies](held-replies.md), in turns with b852ea0f. Three runs of 5 s:

| | b852ea0f | now |
|---|---|---|
| p50, ms | 32.1, 31.8, 31.9 | 30.1, 30.9, 30.5 |
| p99 | 50.5, 44.1, 45.1 | 41.1, 41.2, 42.1 |
| p99 with one noisy gateway | 104, 105, 101 | 42, 57, 55 |
| TCP segments with data in an epoch, of all nodes and the load | 929, 936, 925 | 775, 791, 787 |
| CPU time of the three dispatchers in an epoch, ms | 7.5, 7.8, 7.7 | 5.9, 6.6, 6.3 |

A message is cheap on loopback, so the counts say more about separate machines than the times do. None of this was measured by itself there.

## One message for each machine

Spokes give their replies to their hub, which sends one message to each gateway once it has all of them. We had [rejected that](gateway-cost.md#what-it-leaves) because it added a hop to every reply. A held reply has the whole append of its cut to spare.
With 96 workers on 12 machines and three gateways, that is 36 messages an epoch in place of 288. The simulator's census asserts that only hubs send.

| | each worker sends | hubs send |
|---|---|---|
| segments in an epoch | 839, 835, 832 | 775, 791, 787 |
| dispatchers' CPU time in an epoch, ms | 7.6, 7.2, 7.2 | 5.9, 6.6, 6.3 |
| change in the p50, ms | 0.0 ± 0.4, +0.7 ± 0.4, −0.7 ± 0.4 | |

So the hop costs nothing that we can see. Three kinds of reply still go directly: large frames, those of an epoch with a traced call, and reads, since a gateway may have chosen a spoke because it cannot reach the hub.
The report of which records an epoch took, and the confirmation of its cut, now leave with the replies, where each would be a message of its own.

## The append leaves before the preview

A preview [used to leave first](gateway-cost.md), to save the time of compressing the record. But an epoch that takes a preview waits for its append, for up to 100 ms. So a gateway that stalled between the two held up every other gateway's replies.
Now a worker has a preview only once the append is in the gateway's kernel. These are the calls of two quiet gateways, when the preview leaves first:

| | change in the p50, ms | in the p99 of each 100 ms |
|---|---|---|
| all quiet | −1.5 ± 0.4, +0.1 ± 0.2, −0.5 ± 0.4 | −1.8 ± 0.6, +0.2 ± 0.5, −1.4 ± 0.8 |
| a third gateway is noisy | +0.4 ± 0.3, +0.4 ± 0.3, +0.3 ± 0.3 | +2.5 ± 1.6, +0.8 ± 0.6, +2.3 ± 1.4 |

It is a real trade, and both effects are small. We had expected the noisy case to be much worse, but the gap between the two writes is short, and a stop at a random time seldom hits it.
We chose the append, because the p99 on busy hosts is what counts, and because shorter epochs hide less of the append. An append that is slow on the network still holds up its epoch.

## Previews

The engine's thread reads them itself, where the main thread read each one and then woke it. The workers' main threads woke 93 to 98 times an epoch, where they had woken 133 times. We did not time this by itself.

Each view also closed a gateway's links for previews, and the first preview for each shard was then dropped. There is now one link for each reader, which outlasts views and drops nothing while it connects. Links for reads outlast handovers too.

## Spacing: left as it is

Records are spaced by a sixth of an append's time. Without any spacing the p50 fell by 0.6 ± 0.3, 0.8 ± 0.3 and 0.3 ± 0.3 ms, and with 4 ms it rose by 0.7, 0.9 and 1.4. The mean wait for a record is 0.7 ms.
Each record costs at least five messages, so on machines where those are dear, half a millisecond does not pay for more of them. It reaches 6 ms only when an append takes 36.

## Clients leave out a slow gateway

| how to tell | |
|---|---|
| Fewest open requests | `bench` did this. A gateway that is twice as slow still gets half as many calls, so it still sets the p99. |
| The times of calls | Not built. They depend on the calls, a gateway that refuses everything looks best, and one that is left out needs real calls to be cleared. |
| **The times of `/healthz`** | Built, in the Rust client, which Python and `bench` share, and in TypeScript. |

A client compares its gateways at most once in 50 requests and about ten times a second, so a quiet one sends nothing. It keeps a mean, since a noisy machine answers most probes at once. A gateway is slow if its mean is over twice the median, plus 1 ms.
Comparing with the best would be simpler, but could send all load to one gateway. Retries may still go to a slow one.

With one noisy gateway of three, the p99 was 106, 106 and 100 ms without this, and 42, 57 and 55 with it. The runs took 5 s, and include the time that it took to notice.

## What is left

- `/healthz` does not pass the dispatcher or the log. A gateway whose only trouble is its link to the log is not found slow.
- The stages from a gateway to a worker still took 3.5 to 3.7 ms on one machine, as before. [Later runs](three-steps.md#against-b852ea0f-and-each-change-by-itself) with quick syncs took 1.6 ms. The measure includes the time until a busy engine next polls, and the records that came without a preview.
- `the_spokes_of_a_frozen_hub_read_its_eviction_as_soon_as_others_do` failed once, on the first commit in which hubs sent replies, and has passed since other changes moved its timing. It allows 20 ms, and one simulated read of the log in 200 takes up to 60. That would explain it, but we have not shown it. Running it over many seeds, with and without that delay, would.
- If the link from a spoke to its hub breaks and returns within one view, the replies that were on it are lost, as the transcript `lost_reports` shows. Their gateways ask again after a second.
- A preview wakes its reader in the middle of a step, although only the start of an epoch needs it.
- Each idle link from a worker to a gateway has a keepalive four times a second, which is 1,152 messages a second with 96 workers and three gateways.
- A spoke's report can still wait behind its hub's step, and a part's append still passes to the main thread.
