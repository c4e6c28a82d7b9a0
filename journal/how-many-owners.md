# How many owners the load needs

## The problem

[At 1,000,000 calls a second](where-the-time-goes.md#teams-before-the-outputs-went-straight-to-the-log), four machines of twelve kept every partition. 5.7M of 10M calls were refused, and the p99 was 8.5 s. Commit b852ea0f, in which all are owners, had 1.6 s.
[The rule](owners.md) widened when the engines were 75% busy. They were a third busy, while each machine sent 170 MB/s.

Widening by mistake is dear too. At 250,000 calls a second, all twelve machines had a p99 of 595 ms, and the best four 230.

| recorded on the VMs | engines busy | median epoch, ms | ping of the latest owner, ms |
|---|--:|--:|--:|
| 250,000 a second, four quiet owners | about 0.2 | 13 to 25 | about 2.5 |
| the same, one of them noisy | not split out | 40 to 69 | 6 to 17 |
| 750,000 a second, four quiet owners | 0.34 | 58 | not recorded |

So neither the busy time nor an epoch's length tells load from noise by itself.

## Options

| | |
|---|---|
| A lower limit on busy time | Not built. It would have to lie between 0.2 and 0.34, and only on these machines. |
| A limit on bytes | Not built. It needs the network's speed, and the next thing that binds would be missed again. |
| Widen whenever calls wait | Not enough. In that run they waited in the gateways, and hardly at the readers. And every pause leaves a backlog. |
| **Learn the limit from strain** | Chosen. |

Each cut says how long the epoch before took, how much the engines worked, and whether calls were left waiting or shed, or a gateway's backlog kept growing. The owners are strained after five such epochs, or after five that took 16 ms more than twice their steps' round trips.
Their busy time then becomes the limit, and the old rule does the rest: it wants room for twice the peak on prompt machines, and for the peak itself before it takes late ones. So long epochs never bring a late machine in. Calls that pile up do, since the peak then counts 1.5 times.

Three things guard against a mistake. A late owner's round trips explain its long epochs. A pause excuses its backlog for as long again. And owners that are under a quarter busy, or an eighth with a backlog, wait for something else.

We first let the limit return to 75% with a time constant of a minute. In a test, the owners then narrowed to four again after 30 s of the same load. A longer memory would let the sale's set-up, which saturates the cluster, keep the owners wide for the sale itself.
So the limit holds for as long as its load does, up to five minutes. The peak's memory fell from 12 s to 3 for the same reason.
That test also showed that a coordinator which read another's handover first never learned the limit, and later undid the widening. So each now learns it from that record too.

## What it gains

In the coordinators' tests, the figures of that run widen four machines to eight within 600 ms, and a late owner under the same load is replaced without widening.
