# A short backlog is served in order

## The problem

In the sale on many machines, [a few calls waited for 0.9 s in any backlog](where-the-time-goes.md). In one such second the p50 stayed near 200 ms, while the p99 fell evenly from 950 ms. So those calls all ended together, when the backlog did.

While a backlog grows, [late calls give way](bursts.md). That keeps the calls that run quick in the first second of an overload, and the late ones are then shed.
But a cluster that is only a little too slow sheds nothing. Its few late calls get no time until the growth ends, and all others still wait for nearly as long as makes a call late.

We first suspected the rule that serves the oldest record after 875 ms. That does not apply to a busy flow, and a pause alone starves nobody.

## The options

These are the longest waits in ms in the gateway's test bed, which has real gateways and readers in simulated time. The cluster pauses, and then does about 54 calls a millisecond instead of 108 for a while.

| late calls give way | no pause, 2 s at a load of 58 | 80 ms, 0.5 s at 72 | 150 ms, 1 s at 66 | 300 ms, 1 s at 58 | p99 of a twofold overload's first second, far away |
|---|--:|--:|--:|--:|--:|
| in any growing backlog | 1,235, and 6,885 are refused | 896 | 1,459 | 1,137 | 203 |
| if the cluster's queues have lately grown by 0.4 of what ran | 240 | 280 | 406 | 438 | 336 |
| if the reader has 260 ms of work, or a call has waited for 500 | 240 | 476 | 1,459 | 1,137 | 204 |
| **the same with 450 ms of work** | 240 | 280 | 406 | 1,142 | 224 |

The cluster's figure is two epochs old, which is too late for a real overload. Without a bound on the wait, it also let calls time out after a pause of 2.3 s. We kept the last rule, with 450 ms for both bounds.

**It has a price.** Where the late calls were under 1%, or were shed, the p99 rises from 170 to between 210 and 250 ms. A longer backlog still starves its late calls. We have not measured the change on real machines.
