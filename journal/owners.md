# Owners on the best machines

## The problem

Every step waits for every worker. On twelve VMs with busy hosts, the engines computed for 4% of the time, and five machines that were losing time closed 85% of the steps. The sale's p99 was 20 to 40 times the limit.
A model on the same machines gained about three times by using only those that had just been quietest.

[The relief](relief.md) could not do that. It is a full view, which ends the checkpoint in flight and every compaction, and moves standbys. So it waited until a machine had cost a second, and under wandering noise it did nothing.

## The design

Three machines form a team and hold the same partitions. A *handover* changes which of them own those, and only owners take part in a step. [The manual](../docs/internals/recovery.md#handovers) has the rules. These were the choices.

### Who stores a partition

| option | |
|---|---|
| Its owner, with checkpoints that may span views. | Not built. Object names, manifests and clean-up all rest on one writer for each view. A compaction would have to pass from one machine to another, or end with each handover. |
| **Always the same member, its keeper, whoever owns it.** | Chosen. A standby already takes the same checkpoints as its owner, so it can store them. The store's format and clean-up do not change at all, and two thirds of the encoding and compacting leaves the owners. |

The price: a keeper may not drop that standby, a checkpoint still waits for the slowest machine, and an owner finds cold values through another member's manifest.
Standbys lack large values and replies, so what the store has lost is saved again only while every member owns its share.

### Who appends a handover

We had planned that worker 0 appends it behind a cut, as it does a planned view, so that nothing is rolled back. But the epochs after that cut have begun by then and are lost either way, and the plan needs an intent first, which is one more append.
A coordinator's own record lands half an epoch later on average, and needs nothing of the old owners. So one path serves for a late machine and for a dead one. On the VMs the rewind took 0.4 to 1.3 ms.

### What measures lateness

| measure | |
|---|---|
| Lost time, or who closes steps | Neither exists for a standby. In one sample a VM lost 4% of its time while it stood by, and 19% as an owner, while its pings took 10 and 17 ms and a quiet one's 2.5. |
| A new echo | Not built. A machine of eight workers is already pinged about 270 times a second. |
| **The pings that exist** | Chosen. A ping without an answer counts with its age, so a stopped machine needs no rule of its own. |

### Where the copies are

With standbys spread over all machines, any three slow ones hold all copies of some partition. So copies stay within a team, and a worker's are with two partners, which also cuts its feeds from eleven to two.
A lost machine's teammates then have half as much again until the shares are evened out, 20 s later. Clusters of up to eight machines keep the old placement, since there that would be most of the cluster.

## What went wrong

- **A rewind took back the checkpoint in flight,** which was right while every view ended it. It now takes back only those of the epochs that it undoes.
- **With no hysteresis, handovers overtook each other's first cuts.** Commits stopped for 2.6 s, in 28 views. A third view now waits for a cut.
- **An heir lost its cache of the store's indexes** at every checkpoint and view. On the VMs, 15,000 repeats of old IDs then starved for minutes, and Ceph answered `SlowDown`. The cache now lasts for the process. That fix has not run on VMs.
- **The simulator found a handover that replayed epochs,** in a log without outputs, and so lost the checkpoint in flight. A member now refuses such a handover.
- **We first let a planned move end all handovers.** A move can take minutes, so the intent now outlasts them.
- **One owner's fast clock dragged the time,** by 5 s in a tester's run. A few owners are no majority, so the time was only carried, and the coordinators keep the latest that they hear. They now take none from such epochs. The same circle exists without handovers while half of the machines are away, and is not fixed there.
- **A scrub that met damage ended silently after any handover,** since it took the new number for the end of its view. A tester lost data that way. The fix is in the node, which the simulator does not run. Its test is `so_it_is_after_a_handover`.
- **A standby that woke from a freeze of 3 s was evicted, with one healthy owner.** One peer's report of the silence was still fresh, and looked like a broken link. Before handovers, nobody stayed a member through such a freeze.
- **The test on real processes failed by chance,** since its own restart of the workers had input screened, and there are no handovers while that lasts. It now stops the coordinators meanwhile.

## What it gains

[On twelve VMs](quiet-owners.md), the choice of owners gained about three times.

These runs had twelve pretended machines of two workers on one host with 32 cores, a step delay of 1 ms, and the sale at 100,000 calls a second. Signals stopped four machines for 40% of the time, and one of the four changed every 5 s.
They lack the last fix above. The figures of b852ea0f are from an earlier run.

| seed | quiet, p50 / p99 in ms | 60 s of noise | ratios | views in the noise | longest gap when an owner freezes, ms |
|---|--:|--:|--:|--:|--:|
| 1 | 20 / 32 | 21 / 84 | 1.1 / 2.7 | 9 | 89 |
| 2 | 21 / 30 | 22 / 81 | 1.1 / 2.7 | 11 | 103 |
| 3 | 19 / 28 | 21 / 62 | 1.1 / 2.2 | 7 | 96 |
| b852ea0f | | | 3.6 / 4.1 | | 143 |
| the aim | | | 1.3 / 2 | | 60 |

So the median meets its aim, and the p99 and the pause do not. We did not split that gap. A stall is reported only after 30 ms, and an epoch takes about 10.
On the VMs, a handover's pause between cuts was 44 to 232 ms. The recovery took 6 to 20 of those. The rest was the append and the first epoch, whose readers connect again and fetch the backlog.

## The traps

| | |
|---|---|
| The writer of cuts follows from the view. | Done. A handover makes a numbered view. |
| A view ends checkpoints and compactions. | Done, by the keeper. |
| A standby must not answer reads. | Done. The simulator sends it some. |
| A view drops the running reads of the store. | [Done](handover-cost.md#reads-of-the-store). |
| Caches | In part. A former owner keeps its values, and a process its indexes. An heir has the values that were written, and fetches the others and stored replies. |
| The vote on the time | In part. Standbys count, but do not vote. Doubt makes everyone an owner, which waits until all are ready. |
| Inherited events | Done, as in any view. |
| A view counts as a failure, and gateways resend. | A handover screens nothing and keeps the number of epochs in flight. Gateways resend at once. |
| Hubs, readers and the writer of cuts change places. | In part. Links and the control log's relay follow the home view. Shards and the writer of cuts follow the owners. |
| The format, and gaps in a feed | Done. An heir fills a gap from the log. |

## What remains, in order

1. [How many owners the load needs](how-many-owners.md) has its own entry.
2. **Tests of the node under handovers.** All three faults that real processes showed had passed the simulator. The scrub has one, and Larkspur's `handovers.rs` has three.
3. **A member that is cut off from the store** is [now evicted through handovers](when-to-hand-over.md#evictions), in the coordinators' tests. That has not been tried on real processes.
4. **The pause** now has [an entry of its own](handover-cost.md#what-stands-in-the-way).
5. [Handovers have replaced the relief](no-relief.md).
6. [An eviction's view](when-to-hand-over.md#evictions) still makes every member an owner for an epoch or two.
7. A new copy still comes from the store, and not from a teammate. Each machine is pinged far more often than the choice needs.
8. Two planted bugs were not found, in 550 and 250 seeds, and are left out: a keeper without memory drops the standbys that it must store, and a member follows a handover although it has saved writes ahead. Either those guards need tests, or they are not needed.
9. In the simulator, `--handovers` still means upgrades, and these are `--owners`.
