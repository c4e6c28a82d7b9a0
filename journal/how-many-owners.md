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

Each cut says how long the epoch before took, how many calls it began, how much the engines worked, and whether calls were left waiting or shed, or a gateway's backlog kept growing. The owners are strained after five such epochs, or after five that took 16 ms more than twice their steps' round trips. Those must [now span half a second](tail-episodes.md#the-changes).
The rate of calls for each owner then becomes the limit, and the owners widen to have room for twice that. The limit holds while the rate does, for up to five minutes. Two seconds after the rate has fallen by a third, the owners narrow again.

Three things guard against a mistake. A late owner's round trips explain its long epochs. A pause excuses its backlog for as long again, and a view for a second. And owners that are under a quarter busy, or an eighth with a backlog, wait for something else.

## What went wrong

The first version measured the limit in busy time, and ran on the VMs. It made the main job worse: 60 / 154 ms, against 35 / 63 on like hosts.

- **Busy time is not load.** At 250,000 calls a second, 32 owners were busy for about 6 workers' time, and 80 owners for 17. Each is about a fifth busy with its steps, however many share the calls. So the sale's set-up widened the owners to ten machines, and they never narrowed. Epochs took 22 ms there, and 12 on four.
  The limit is now a rate, and busy time counts only up to three times what the functions take.
- **We had meant them to narrow with the next handover.** But ten machines meet three times as many late spells, and idle time, when a handover is free, went unused.
- **Calls that piled up brought late machines in.** At 1,000,000 a second, one that was losing four cores joined twice, and took epochs from 80 ms to 240 and 400. With an equal share and half of its time, it adds nothing. Late machines now stay out unless the engines are 75% busy.
  So a team with only one prompt machine does not widen, and then nor do the others, since its share is what binds.
- **The backlog of two handovers looked like strain,** once.

Two more faults showed in the coordinators' tests. A limit that faded within a minute let the owners narrow under the same load. And a coordinator that read another's handover first never learned the limit, and later undid the widening. Each now learns it from that record too.

## What it gains

In the coordinators' tests, the figures of that first run widen four machines to eight within 600 ms. They narrow within 3 s of the load's fall, and a late owner under the same load is replaced without widening.

On the VMs, in one run each, the owners narrowed to four machines 3 s after the set-up. At 1,000,000 calls a second they widened to nine within 0.4 s, and stayed.
**That did not carry the load.** It answered about 760,000 a second and refused 8.3M at first. Epochs took 140 ms, and then waited 60 more for their input to be in the log, whose leader sent 216 MB/s.
