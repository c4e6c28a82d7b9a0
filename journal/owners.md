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
