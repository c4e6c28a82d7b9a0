# A check of transfers, extra readers and frequent handovers

Someone who wrote none of it checked [epochs without an opening](three-steps.md), [the log's transfers](best-leader.md) and [cheaper handovers](handover-cost.md) on real processes.
Clients recorded all that they sent and got, and each record was replayed on a serial model.

## The promises

A committed call survives. The history is serializable, and a read is never stale. An ID takes effect once, and an expired one never. A timer runs once, and every committed event appears.
Commits resume within 30 s, and no node stops for another's fault. What b852ea0f stored opens whole, after a stop and after a crash.

## What was run

Each cluster had five cores of a host with a load average of 60 to 260, so times mean little. All had three replicas of the log, and all are first runs. The first two rows are of commit e02daf63, which has no extra readers, and the others of e1c15aa3.

| run | requests | |
|---|--:|---|
| Python with every feature, 6 workers, random faults | 220,000 | held |
| Larkspur, 12 machines, TLS, aimed faults | 448,000 | held |
| The same with 3 shards, so that four owners already need an extra reader: 150 proposed handovers and 20 transfers | 573,000 | held |
| Python, 9 machines, 3 shards, stuttering owners, an upgrade, backups and exports: 194 views | 45,000 | held |
| A hot root, and then holds with timers, on 9 machines of two workers with 3 shards: 98 views | 200,000 | held |
| Ceph: faults of replicas, lost zones, chaos, and a stalling store | 2,378,000 | held |
| A log and a Ceph of b852ea0f, after a stop | 73,000 | held |
| The same after a crash | | **did not open** |
| The same with both fixes below | 55,000 | held |

An aimed fault came 0 to 30 ms after a node had logged a handover or a transfer. It killed, froze or cut off an old owner, other workers, the leader, its heir or the third replica. Some handovers met a purge, or a worker that was leaving.
Transfers came both from lateness and from SIGTERM. Commits resumed within 2.6 s of each. In the third row, 91% of one worker's epochs had at most three steps.

## What was found

- [H180](bugs/H180.md) and, behind it, [L180](bugs/L180.md) kept a crashed folder from opening. Both are fixed. No test starts the old program, which is why H101 could come back.
- By reading, [a worker that has only the leader's address](three-steps.md#more-machines-than-shards) leaves its machine's calls unanswered. We could not show that. With the first of nine workers set up so, all of 200 calls were answered, twice.
  When we restarted eight in turn, 175 were not, but the quick kills had turned screening on.

## Not covered

Rates over 6,000 calls a second, and so the widening of the owners under load. Real networks, power cuts, wrong clocks, and more than 12 machines. A purge did not end in the Python run, since actions make it wait for two minutes.
We did not count the appends that a transfer fails when there is no other fault.
