# The promises of this round, and a recorded check of them

This check was made without having written any of the code. **No reply differed from a serial run, and no call, event or timer was lost.** It found one exception to a promise, [V490](bugs/V490.md).

The build was 17c4f85b. It ran on 32 shared cores, at first with a low priority, so no time here is a benchmark.

## New promises since b852ea0f

| promise | checked in |
|---|---|
| A handover changes no answer. A late owner stands by, and stays a member. | `teams`, `teams-cold`; not who is chosen |
| A gateway releases a reply only once its cut is committed, whoever dies in between. | `held` |
| New standbys come from other workers, and a worker rejoins although the store is slow in part. | `teams-cold`; not with the store down |
| In Rust a slow call holds up no others, and gives the result of a serial run. An endless one is set aside. | `slow`; not the others' latency |
| Rows on the local disk, and parked calls, change no answer. | `teams`, `slow` |
| A new owner reads the right large values, also after rewrites, deletions, compactions and a purge. | `teams-cold` |
| `overloaded` means that the attempt has no effect. | `slow`, for 1,056 calls that were never sent again |
| Users reach only marked functions, with a valid token and an ID that expires. `caller` is right, also for equal reads at once. | all seven |
| A user's IDs and lookups are their own, and a repeat with a renewed token is the same call. | all seven |
| No user's call runs in a version that has closed its function. | `marks` |
| A watch begins with a fresh read, and shows differing committed states at positions that never fall. It ends with its token. | all seven |
| A watch never skips the last value. While calls can commit, the newest arrives within a second. | all seven; the second only outside faults, but during handovers |
| An idle cluster rests, and still runs timers and evicts failed workers. | `rest` |
| Priorities, places in an overload, jobs' rates, parallel takes from a hot entity, cacheable reads, users' limits, moves of the log's lead, gateways' SIGTERM, renewed tokens and keys, buckets' demands, Python's new refusals. | not checked here |

## Promises that have become weaker

| at b852ea0f | now |
|---|---|
| Your own Kafka can be the log. | It can only be moved out of. |
| A repeat gets its first reply after an upgrade. | An end user [can get `forbidden`](bugs/V490.md). |
| A repeated ID runs nothing. | A call to another entity with that ID may run, without effect, before it gets `id_reused`. |
| All workers own equal shares, and `/v1/status` lists them as `workers`. | Members that stand by own none, and are only in `members`. |
| A slow worker is relieved or evicted. | It stays a member. Without standbys only a very slow one goes. |
| A worker stays within its memory limit. | Its helpers come on top. IDs take twice the memory or more, and teams keep rows three times. |
| A call that needs a missing large value gets `retry` within a second. | Within two. |
| A timer runs within 30 s. | It also waits for memory, and for room on the log's disks. |
| Checkpoints come every 3 to 30 s. | Every 200 s in a rest. |
| A new worker compares its log with all of the store. | Only with announced checkpoints. |
| An upgrade accepts a wider number or a new name. | Any change but a new member must be declared. |

## The new scenarios

They extend [the outside checker](promise-check.md), which replays all replies on a serial model. Larkspur got functions for users, slow ones and an endless one.
Each cluster had three replicas of the log, three gateways, an issuer, 12 watches, and an S3 in memory with short pages. All nodes crashed at the start, and all but the log lost their disks before the last reads.
These are first runs of seed 110403.

| scenario | faults | requests | longest wait | load average | result |
|---|---|--:|--:|--:|---|
| `teams` | Nine machines with 16 KiB for rows, and wandering stops of 120 ms, which gave 60 handovers. Owners, an heir, a zone and the log's leader failed meanwhile. | 260,223 | 2.1 s | 207 | held |
| `teams-cold` | 53 handovers and 6,000 profiles. The store refused, delayed or lost a part of its answers while owners were wiped. | 210,972 | 0.7 s | 156 | held |
| `held` | A cut was kept from followers or gateways, and then its leader, owners or gateway died. Seven ways, twice each. | 582,124 | 0.8 s | 114 | held |
| `slow` | Bursts of slow calls, killed helpers and failing owners, with 4 KiB for rows on a slow disk. | 226,365 | 0.6 s | 44 | held |
| `old-log` | All replicas got older copies, and workers lost their folders. Listings had pages of 1, 2, 3 and 7 names. The workers refused each time, and all was there with the right log. | 143,846 | 2.0 s | 70 | held |
| `rest` | Three idle minutes with a timer. Then one worker lost the store, and another died. | 81,665 | 0.8 s | 105 | held |
| `marks` | An upgrade closed a function under load, while the log's leader died. | 127,623 | 0.5 s | 44 | **525 repeats got `forbidden`:** [V490](bugs/V490.md). All else held. |

Outside faults a watch showed a change within 0.42 s, and in them within 3.6 s. The judge caught all eight errors that we planted for these promises.
After the fix of [L510](bugs/L510.md), `old-log` and `teams-cold` also held on 6cb980f4, with seed 110404.

Our first rehearsals on teams passed without a single handover, since workers of 320 MiB have no memory for state. Those scenarios now fail with fewer than ten.

## The earlier checks, with new seeds

| check | seed | load average | first result |
|---|--:|--:|---|
| Larkspur, all 23 scenarios, eight of them on Ceph | 110401 | 72 to 317 | All held, over 10.7 million requests. The longest wait for a commit was 18.6 s on Ceph, and 8.7 s without it. The judge caught its 30 planted errors. |
| Every feature in Python | 110402 | 87 to 290 | 118,656 calls and 28,188 reads agree with a serial run, through 21 faults. |

By a mistake in our queue, `store-cut`, `replicas` and `store-outage` ran twice, and held both times. The first output of `store-outage` was overwritten: we know only that it left no folder, as a failure does. The figures above have its second run.

## The simulator and chaos

Ten minutes of `chaos --replicated` on 16e057ad, with seed 110404, kept every promise through 47 rounds of faults and 5.5M requests. The longest wait for a commit was 3.6 s.

The simulator ran 20,000 new seeds on the code of ecccfc87, each kind from 11,040,000 on: 6,000 of `--mixed`, 3,000 of `--owners`, 2,000 each of `--copies` and `--standbys`, 1,000 of `--cramped`, and 500 each of twelve more kinds.
**One failed, on a time limit:** [B400](bugs/B400.md). None gave a wrong answer.

Of nearly 400 planted bugs, we ran the 14 about copies and changed marks, since their seeds or tests are new. All were found.

## Uneven shares after a failover

[B311](bugs/B311.md#uneven-shares-just-after-a-failover) says that an earlier failure of `backlog` lay within the admitted 20 s. Two runs of `backlog` did not meet the case, so we provoked it by hiding one survivor from new coordinators.
That gave the same shares, of 171, 256, 256 and 341, three times. They were equal again 21.1 to 21.4 s after we had mended the cut.
So the shares do become even, and the checker is wrong to look at once. But it takes a second or two longer than the guide says.

## Not checked

Heavy load or much state on teams, several workers on a team's machine, power cuts, damaged objects, TLS, the clients' libraries, and helpers in Python. The new scenarios ran neither on Ceph nor in Python.
