# An independent check of the promises

The project's own checker shares its authors, and so their assumptions, with the runtime. This check was
written from the contract and `docs/` alone, with a client, a recorder, models and a checker of its own, in
Go. It records what clients send and get back while nodes fail, and holds the record against each promise.

**Commit `9d3066f` passed the whole check**: 60 clusters, 74 million requests, and every promise held. The 57 of
the round before ran once each, to their end. Of three new ones, two passed only after
[a rule of the check was corrected](#a-flood-through-one-gateway). The narrowest pass was **29.1 s of the promised 30**,
at peak, after a long outage of the store and the loss of two workers. It was 25.3 s at `b1fe1d2`, and we do not know
why it grew. That is too little slack. Of the 29.1 s, 8 passed before the recovery began, while the store was starting, 18 went to the rollback and
replay, and 3 followed. A lower bound on unsaved time would shorten the replay, but would stop commits sooner in every outage of the store. We left it.
`257bc40` was the first commit to pass; [earlier ones failed](#what-the-rounds-found).

## The promises

| promise | how it was tested | found |
|---|---|---|
| What committed survives; the history is serializable; aborts leave no trace | every request through a model in position order, then a read-back; at peak, while every role was killed and wiped, workers and replicas were frozen and cut off, and the cluster was rescaled | held |
| the same, when a recovery [repeats writes](trails.md) | a worker alone, with its keeper, just before it, twice in a row, after rescaling and with the store away; checkpoints 3 s apart; fields of 2 MB, long scans, Python, and peak load | held |
| the same, for [a crowd](crowds.md) at an entity that no client calls | 522 epochs of 1,000 to 9,216 payments into one pot, in Rust and Python: blind credits, aborts before and after them, a bounded counter, results that are used; with kills that force a redo or a replay | held |
| Positions are distinct, and follow real time | against the times of sending and of the reply | held |
| An ID has one effect and one reply | IDs of every age, repeated, respelled, looked up, reused and raced across gateways; old replies from the store; 4,000 single clients | held |
| Delayed or told to retry, never wrong | each reply's shape and status; every call ends final; workers at their memory limit | held |
| In [a flood](floods.md), each line has one reply, each ID one effect at most, and other entities go on | bursts of up to 90,000 calls to a floor or a slow function, in mixed batches and singly, while workers and gateways were killed; 5 million calls abandoned, and the fate of each found out | held; no other call was refused before the first fault |
| the same, for [a flood through one gateway](#a-flood-through-one-gateway) | the first member is killed, frozen and cut off, and each gateway is killed; 12 million calls abandoned, and the fate of each found out | held; six calls that reused a flooding call's ID shared its refusal |
| Commits resume within 30 s | the fault is held until 24 new calls commit; a node's own start counts | held: 4.1 s at most at peak and 21.9 s below it, apart from the three rows that follow |
| the same, with a Kafka node that [nobody can reach](lookouts.md) | each in turn: packets dropped, with and without UDP, or connections refused; its companion killed; no UDP anywhere | held: calls were committing 3 s after each cut |
| the same, when [evictions back off](failure-detection.md#evictions-that-do-not-help) | five short cuts from the log or the store, each of another worker, then one that stays | held: 13.0 s from the last cut |
| the same, at the bound on unsaved time | the store is down until calls are refused; then all workers, or at peak one and its keeper, are wiped | held: 15.3 s after the store's start, and **29.1 s** at peak |
| Nothing commits without a log majority; an old disk does not vote | no final reply for 15 s beside an old disk: copied running, frozen, stopped or restarting, put back in three ways, beside a replica that is dead, frozen or behind. Workers are wiped too, so only the log and the store remember | held |
| A cluster survives [a reboot or a move](lost-disks.md) | a new boot ID, with a replica behind, wiped or old; three more crashes while disks are compared; `mv`, `cp -r`, `cp -a`; vouching | held |
| Bad code is contained | 12 calls that hang, in Rust and Python, with a worker killed; 300 at once; six after a long replay | held; no innocent call was set aside |
| Commits go on without coordinators or the store | for 5 to 40 s; checkpoints too, without coordinators | held |
| Even shares return; no node stops for another's fault | every process, after each fault | held |
| `pid` and `command` are the node's; SIGTERM stops everything | in Rust and Python; on a first start, with frozen nodes, and while disks are compared | held |
| The API's limits and codes | 90 checks on a quiet cluster | held |

There are two applications, each in Rust and in Python: Larkspur, and one written for the purpose, with
walks whose next key depends on the data, re-entry, late aborts, panics and one entity that most calls
touch.

Most clusters had 8 workers and were offered 300 to 12,000 calls a second, crowds up to 20,000 and floods
up to 100,000. They ran up to four at a time on one machine, with eight cores each and one disk between them, at load
averages of 25 to 115, so their times are upper bounds. They were allowed 400 s, so that none would skip a
fault. The five at peak had 12 workers, 250,000 calls a second and all 32 cores. The load has no seed. No
limit on a promise changed.

The check can fail. Three clusters plant errors in their records afterwards, such as a lost commit or a
stale read, and it caught all 24. In a build that believed copied disks, both runs with an old disk beside
one that is behind failed.

The project's own long checks ran once each on `01c6570`, which differs from `257bc40` only in the launchers. That was before the
changes for floods and crowds.
[Chaos](chaos.md#what-it-found) kept every promise for 30 minutes and for 25, and the
[simulator](simulator.md) passed 100,000 seeds, with 1.2 million faults and 450,000 redos. It passed them again on `f793262`,
which differs from `b1fe1d2` only in Kafka's launcher. Its 27 planted bugs were all found again on a commit that
differs from `9d3066f` only in the gateway.

### Not tested

- Power cuts that drop unsynced writes, and real reboots: the boot ID was replaced under a running kernel.
- Damaged data, a replay that differs, calls that crash their worker, full disks, clocks and slow nodes.
- The bound on memory while the store is down, and a machine that is starved.
- Tokens, TLS, HTTP/2, several machines, and upgrades since `9f6cc99`.
- The [stall that `b1fe1d2` fixes](lost-disks.md), after a fork, a crash of all three Kafka nodes and a wiped disk. No cluster
  here stages it. The project's own test found it, in a commit on which this check had found nothing.
- A port that is still held when a log node starts again. Nodes restarted often here, but we did not stage that.
- An engine's move off [a swamped processor](interrupts.md): only the clusters at peak had enough cores, and we did not look for it.
- Which way the engine checked a crowd cannot be seen from outside; we only made the conditions.
- A refusal does not say whether the entity or the cluster was full. So other calls were held to "never refused" only in
  the 15 s before the first fault. After faults, up to 5,658 refusals in one cluster went to other calls and lookups.
- Old disks or Python at peak. Peak load lasted 79 s a run at most. The README's latencies were not checked.

## What the rounds found

None found a wrong answer, a lost commit or a repeated effect. Up to `d7b590e`, clusters shared one machine
with other work, at load averages of up to 340.

| commit | requests | found | since |
|---|--:|---|---|
| `1eae33e` | 7.9 million | Commits took 29 and 40 s after outages of Kafka, most of it Kafka's start. Healthy workers were evicted as the log returned. Once, workers took 95 s to rejoin. | |
| `9f6cc99` | 6.7 million | Nothing, with five upgrades under load. | |
| `7226395` | 31 million | A Kafka leader that nobody could reach, but that could connect out, stopped all commits. | [lookouts](lookouts.md) |
| | | After a crash of all three Kafka nodes, two intact ones waited for the third. | [fixed](lost-disks.md#two-intact-disks-and-no-leader) |
| `af61f3f` | 48 million | The unreachable leader again. And 71.6 s to resume after a long outage of the store, the loss of every worker, and calls that hang. | [a bound on replay](rollback.md) |
| `d7b590e` | 42 million | The unreachable leader again. Two restarts of Kafka beside an old disk took 53 and 67 s, at a load average of 165 to 290. | With a VM each, those clusters take 7 and 10 s. |
| `021fcd6`, `01c6570` | not counted | SIGTERM to `up`, while it waited for Ceph's monitors, left Ceph's commands running. | fixed in `257bc40` |
| | | A Kafka node whose companion had been killed ran on. When nobody could reach it, commits stopped. When the other two came back as copies, they waited for it for good, with no fault left. | fixed in `257bc40`: the two die together |
| | | The guarantees said that the bound on unsaved time takes over 35 s to reach below peak. On eight cores, at 3,000 calls a second, it took 22 to 24 s. | corrected |
| `257bc40` | 65 million | Nothing, on seven eight-core VMs, and at peak on 32 cores. | |
| `f793262` | 71 million | Nothing, in the same setting. But calls that were told `overloaded` can still run: see below. | |
| `b1fe1d2` | 69 million | Nothing, on one machine. | |
| `9d3066f` | 74 million | No broken promise, on one machine. A call that reuses the ID of a running one shares its `retry`. The gauge of flooded entities misses a flood of a slow function. | both are now in the documents |

The check itself was wrong six times. Clusters with the same ports and one `/tmp` collided on an OSD's socket.
And at `021fcd6` it crashed after one clean run, having found no call to plant an error on.

Two more were at `f793262`. The first rule for floods was that a call refused as `overloaded` has no effect unless it is sent again.
A cluster with a slow function **failed** it, with no fault in force: 50 such calls had run. A gateway appends a slow
record twice, and [rations](rations.md) can shed one copy and run the other. The contract allows that, since `retry`
"may still take effect", so the rule was wrong. Now every abandoned ID is sent at the end with a harmless read. If
that commits, the call never ran. If the ID is taken, the call's reply goes through the model with the rest. A reviewer
who did not write the new rule found it as strict. Its first attempt crashed in the check's own load, before any fault. In the second,
774 of 1.4 million abandoned calls had run, each once, and the model matched every reply.

### A flood through one gateway

The last two were at `9d3066f`, where gateways [pool their counts](floods.md#one-verdict-for-all-gateways) through the first member. A new
cluster sends 19 bursts in 20 of a flood through one gateway, and other calls likewise through the other.

Its first run **failed** the 30 s, and is not counted above. With the second gateway dead, the probes still tried it 19 times in 20:
10,359 tries in 35 s. The live gateway committed all 509 that reached it, the first after 0.3 s. Now those clients choose evenly
beside a dead gateway, as in every other cluster. Our first correction also evened out the flood then, and capped its retries, which go
through the second gateway. A reviewer refused that as less strict, so the third cluster below has neither.

| cluster | slowest return of commits | other calls refused before any fault | `gateway_flooded_entities` |
|---|--:|--:|---|
| a slow function, 50,000 a second, retries capped | 4.1 s | **2** | always 0 |
| a function three times as quick, 80,000 a second, retries capped | 4.6 s | 0 | 1 at both gateways, with gaps of seconds; 0 at both 2.6 s after the flood |
| the slow function, 50,000 a second | 1.8 s | **4** | 0, but for about a second |

The first and third **failed** the rule that no other call is refused before a fault. All six calls had reused the ID of a
flooding call that was under way, as the load does on purpose, and were refused with it. Each got a proper answer later. A second
reviewer found the rule wrong, and set its replacement: a refusal is excused only if a call to the flooded entity had the
same ID, overlapped it in time and was itself refused. We ran neither cluster again. On their saved records, the old rule still
finds those six and the new rule nothing. The failed first run had two such refusals too, after faults.

The gauge's silence fits [a known limit](floods.md#what-it-leaves): a slow function is held by its ration, and seldom fills its line.
So only the second cluster had a pooled verdict to lose, and there the gauge had fallen to 0 just before the first member was killed.
It rose at both gateways while that member was frozen, and while it was cut off.

## After previews, deferred calls and fast eviction

A new and shorter check, again with its own client, model of Larkspur and checker. **It found no wrong answer, lost
commit, repeated effect or lasting outage**, in 11 clusters and 12 million requests. Two errors planted in each record were all caught.

| build | clusters | requests | faults |
|---|---|--:|---|
| `8f66b26` | one embedded, one replicated | 1.8 million | most of the next row |
| `b73652e` | three embedded, two replicated | 5.8 million | workers killed, frozen, slowed, paused for 100 to 400 ms, and cut from peers, the log or one broker; the first worker too; gateways cut from the log and then killed, so that only their previews arrived; Kafka nodes killed or frozen; the store down until commits stopped, then two or four workers wiped; rounds of kills that set off screening; restarts of everything, also on another number of workers |
| the same, but evicting after 40 ms with no backoff | two of each | 4.4 million | overlapping short faults, which made 830 views; a wiped Kafka node |

Clusters had 3 to 8 workers and 2,000 to 8,000 calls a second, on a machine with a load average of 25 to 80. The calls
contended: best available, floors, orders, refunds and broke fans, with IDs repeated, raced, reused and looked up. Some took dozens of epochs.
Every reply matched the model in position order, positions followed real time, and money and seats were conserved.

The longest gap between commits was **27.0 s**, when four workers of six were wiped after the store's outage. Commits came 23.3 s
after the store was started. With two wiped that took 4.5 s. These missed a target, but no promise:

- **A worker cut from the log stopped commits for 12.7 and 12.8 s**, after other workers had been frozen or cut. The target is 3 s,
  and alone it took 2.0. One of those sequences took 3.4 s at `cb628a7`. It seems that an alarm of any check now lengthens every timeout.
- A worker cut from one broker stopped commits for 5 to 11 s.
- A freeze soon after a wrong eviction took about 1 s, not 250 ms. A worker stopped for 9 ms in every 10 went after 4.9 and 6.5 s, not 1.5.

The detector [has since changed](suspicion.md#which-alarms-count) for all three.

Four clusters reported nodes that had stopped. In three, the check had started a killed worker while its port was still held, and a
worker does not wait for its port. That left one cluster with no worker for 75 s. In the fourth, two workers were frozen as the check's
shell ended, which sends such processes SIGHUP. We reproduced that with other processes, but had not recorded these two's exit status.

| changed test | verdict |
|---|---|
| Simulated clients obey "come again" at once (`8a5af59`) | Looser, but a gateway does the same. With slow clients one seed in 2,000 takes 32 s, and commits go on in it. Real clusters cleared their backlog within 3 s of such kills. |
| The audit's clock is capped (`8a5af59`) | Looser, and hides no stall. Without the cap one seed in 5,000 is late, with replies at most 2.3 s apart. |
| A second of preemption (`e58e3da`) | Stricter than just before. It allows four epochs where `cb628a7` allowed one, since an epoch's time is now bounded. Three fail, and nothing may be shed. |
| The census leaves out summons (`6e81650`) | **Too loose**: a hub that summoned in every step passed. Now only the first step's are left out, and that fails. |
| Two gateway tests stall for 4 s, not 2 (`a6420d3`) | As strict. A stall of 2 s no longer makes refusals while it lasts. Each test still fails without the rule that it guards. |
| The detector's tests (`a9b578b`, `53021e4`) | None was removed, and the freeze's limit is tighter. The starvation tests are unchanged, and also pass with a coordinator that has seen only quiet. |

Not covered: peak load, Python, several machines, added network delay, slow or old disks, power cuts, bad code and `scale`.
Which calls were deferred, and which previews ran, cannot be seen from outside. We only made the conditions.

## After reads, expiring IDs, shedding and dropped values

Another independent check, with a new client, model of Larkspur and checker. **`cd2e0c5` passed it**: 19 clusters, each run once, with
13.9 million requests, 1.9 million of them reads, through 221 faults and 374 views. No build gave a wrong answer, lost a commit, repeated an effect or
served a stale read. Earlier commits broke two promises of progress. The checker caught all 17 errors that were planted in a record.

| subject | what ran |
|---|---|
| Eviction and return | Workers killed, frozen, starved and cut off, often the first; 28 workers; a nearly idle cluster; Python |
| Reads | Also at a gateway that still asked an evicted worker, and at a worker and a gateway that thawed together, cut from the rest |
| Late records | A broker frozen or cut, or a gateway cut from the log, and then some or all workers killed |
| Spilled redo logs | The store down for 5 to 50 s, then half or all of the workers wiped, and two more during that recovery |
| Overload, a hot promoter and the serial lane | 40,000 calls a second offered to two or six cores, with faults; payouts, refunds and reports between blind credits; contended transfers, orders and sections |
| Large values | 1.7 to 4 GB of profiles on two or three workers of 420 or 640 MiB, rewritten through kills, scaling, outages of the store and restarts, and all read back |
| Expiring IDs | 220,000, sent and repeated around their second, also with one machine's clock wrong by a year. 314 took effect unanswered, none after `id_expired`. |

| commit | found | since |
|---|---|---|
| `3165bd2` | After quick kills had set off screening, every later change of view struck popular reads again. `promoter.get` was quarantined, and got `retry` for up to 118 s after the last fault. | `7664ed5` |
| `3165bd2`, `6bbe35b`, `541da54` | A worker with almost no state stayed short of memory, and **nothing committed for 38 to 133 s**, at limits of 420 and 640 MiB. It took [three fixes](larger-than-memory.md). | `b5dccc3` and the three commits after it |

The longest wait for a commit was **17.3 s** of the promised 30, after a crash of everything with Kafka and Ceph. It was 15.9 s after a long outage of
the store and the loss of every worker. Up to six clusters shared one machine at load averages of 80 to 230, so the times are upper bounds. Three kills
missed the target of 2 s with 2.3 to 4.3 s, and a double kill took 2.6 s, all beside a backlog or near the memory limit. The check also wants every request answered within
30 s of the load's end, which is no promise. At `3165bd2` an overloaded cluster failed that, with 38 s for 87,000 calls. At `cd2e0c5` the longest was 15 s.

One replicated cluster was offered 250,000 calls a second by `bench`, beside the checked load, through two freezes, a kill and a cut. Its longest wait
was 1.9 s. But the busy machine served only about 200,000 a second and refused the rest, so that run tested overload and says nothing about latency.

Not covered: a long outage of the store at peak, several machines, added network delay, slow, old or full disks, wiped replicas, power cuts, bad code, TLS, and later
commits. No worker needed the new restart after a lasting shortage of memory. The fault in memory came only in some trials, so five clean clusters do not prove it gone.
Which calls were deferred, grouped or carried in a cut cannot be seen from outside. We only made the conditions.

Its cluster at peak was run again on 92b2726, on a quiet machine: 250,000 calls a second for 50 s, through two freezes, a kill, a frozen gateway and a cut. Both its own
record and that of `bench` passed. Its longest wait was 0.76 s. `bench` had 20,864 calls refused, and a gap of 6.9 s between two commits that we did not trace.

## Fault tests that their authors had changed

Each round also read every fault test that had changed since the one before. Most were as strict or
stricter. These were not, or needed more than reading:

| change | verdict | since |
|---|---|---|
| `chaos` accepted placement by load | Too loose: seven workers with 146 partitions and one with 2 passed. | It asks for one busy engine, and even shares once the load ends. |
| Ceph's old disk was given less time to show itself, twice | A slow machine could have passed a broken build. | It must still be silent after 15 s. |
| The simulated operator dawdled more | Waits just as the hold lapses were no longer drawn. It hid no bug. | They are back. |
| `chaos` no longer takes one dead and one unreachable Kafka node for no majority (`021fcd6`), changed after a run failed | Right. When calls committed in that state, we wiped the reachable node and every worker, and nothing was lost. But it also excused a log with no reachable node. | Closed in `01c6570`. |
| The log's tests retry `Unavailable` in their final reading (`4ca1ea9`), changed after a failure | As strict on the data, but it allowed 90 s for each stream. | 30 s in all. |
| Five transcripts were regenerated for trails | As strict: the same commands, answers, cuts and views. | |
| The simulator starves workers, and varies two more bounds | Harsher, but nothing required that a redo occurs. | It has a floor. |
| The catalogue grew, so `random_faults_break_no_promise` draws other faults | As strict. The old draw and the new both passed at `01c6570`. | |
| The gateway's tests of floods, after refusals moved to the connections' threads | The same assertions. But a function of the tests now stands in for that thread, so these no longer run the code that refuses. This check's floods do. | |
| The engine's random applications gained hubs | Stricter: the old seeds draw what they did, and 500 are new. | |
| The gateway's tests of crowds, for pooled counts | They moved with the same assertions, and gained cases. One went with [its rule](floods.md#one-verdict-for-all-gateways), and a new one demands the opposite. | |
| The test of profiles waits for the biggest object that holds profiles (`d37c1f5`), changed after it failed once | Right. The biggest of all usually holds stored replies, which are never garbage: with forced timing one outlived 90 s of working compaction. The test still fails if large fields are not merged or nothing is cleaned up. | It no longer notices that replies are not merged, which a test in `snapshot` does. |

## Timers, events, deletion, export, backups, upgrades and tokens, at commit bfef42a

An independent check worked from the contract and the documents alone, with a model of its own. It ran 13 rounds, four of them on Kafka and Ceph. They had 1.49M calls, 196,000 reads, 112,000 timers, 1,096 exports,
227 backups and 38 purges, through about 360 kills, wipes, freezes, outages, changes of size and upgrades. Every backup that it restored was replayed too, and 90 damaged ones were all refused. It found no broken promise of the contract.
Its checker caught all seven errors that it planted in a history.

It did not cover power cuts, network cuts, separate machines, Python, sorted maps, backups to S3, a shortage of memory, or upgrades that change fields.

An independent review read the new code at the same time. Between them they found these, which are fixed:

| finding | fix |
|---|---|
| A reader of events that had hung up kept one of a gateway's 512 places for 40 s. So one client that kept reconnecting locked out all the others. | While places are scarce, every stream gets the fast heartbeat, which finds closed connections within a second. |
| A cursor padded with 30,000 zeros was accepted, and repeated in every line, so one request could take 600 MB. | The padding is dropped. |
| Stores, logs and backups in folders could be read by every user of the machine. | Their folders are private. |
| A named token for scraping metrics could also browse every entity. | Browsing needs the right to call all functions. |

## Other applications, hostile input, damaged and full disks, TLS and power cuts, at commit 459e17b

An independent check worked from the contract and the documents alone. It wrote an application of its own from the guide, in Rust and in Python, with sorted maps, timers, events, deletion
and calls whose next key depends on the data. Its model takes every call, timer and read in position order, and is compared with every reply, event and export. A restored cluster continues the record from its backup's position.
The checker caught all 14 errors that were planted in a record, in each language.

**`459e17b` failed 3 of its 35 scenarios, and one of those lost committed data.** That one passed at `53322d3`, as did the three others that were run again there. The 35 had 2.9 million requests and 236,000 timers.
In no scenario did a call or a read get a wrong reply. Apart from that loss, the longest wait for commits was 13.0 s of the promised 30, after a crash of everything with Kafka and Ceph.
Up to seven clusters shared one machine at load averages of over 100, so the times are upper bounds.

| subject | what ran |
|---|---|
| Crashes | Kills, freezes, wipes, scaling and purges, with expiring IDs and with 600 MB of large values on workers of 512 MiB. Larkspur ran too, against a model of its own. |
| Network cuts | 16 kinds, with a namespace for each node: one-way, between two workers, into halves, with resets and with lost packets. Also one host of each role at once. |
| Upgrades | 36, which renamed, converted, dropped and added fields, with a kill or a cut during or just after each. Upgrades that would lose data were refused. |
| Backups | To S3, overlapping and killed while nodes failed. A restore into Kafka and S3 was interrupted repeatedly. |
| Hostile input | 2,227 requests in each language, with bad JSON, IDs, paths and cursors. Junk and idle connections at every port. |
| TLS and tokens | Renewals every 4 s and revocations, under faults. A new authority in the three documented stages. Forged tokens and other certificates. |
| Damaged data | 312 starts, each with one damaged file in the store or the embedded log, and 60 damaged backups. Damage under load, in the store and in Kafka. |
| Full disks | Those of the embedded log, the store, workers, backups and Kafka's brokers, with restarts while they were full. |
| Power cuts, at `1370310` | On 13 VMs that dropped unsynced writes: single machines, all of one role, and **all at once, five times**, four of them with a new boot ID. One VM ran the embedded log and a folder store, and lost power ten times. 549,000 requests. Nothing was lost, and commits resumed 17 to 18 s after a cut of all. |

| found | since |
|---|---|
| **Committed data was lost.** After a crash of all three bundled brokers, one came back with a flipped bit in each partition. It cut its logs short and became a leader, and the two intact brokers cut theirs to match. The workers then stopped, and blamed the application. The project's own test had found the same shortly before. | The scenario passed at `53322d3`, in one run. |
| In that run Kafka did not notice the damage in the control topic, and served it. The workers stopped, although two replicas were intact. Emptying that broker's folder helped. | Workers still stop. Since `dba62a7` their message points to a procedure. |
| Strangers without a certificate could use up a node's 1,024 files. At the embedded log's port, they held up a failover for 36.6 s, until they left. | `ab4c408` and `624d3bc`: 0.1 s |
| `export`, `backup` and `purge` failed if `--checkpoint-gap` was over a minute. | `a255357` |
| After the log had stalled, a read's `now()` could be up to 6 s older than the read. Its state was not stale. | `2d9dbd9` |
| The embedded log believed a segment that another of its files had replaced. The cluster then hung without a reason, or a topic lost its events silently. | `4184aa4` refused some, but 2 trials of 78 still failed. `6e67314` binds each file to its name, and none of 80 failed, in one run. |
| No node logged a damaged record in a Kafka topic of events. | `c86c350` logged it as "unavailable". `dba62a7` calls it damage, and the scenario passed, in one run. |
| When a Ceph host goes silent together with a worker and a broker, commits pause for 3.7 to 13.9 s, in 16 trials. The target is 3 s. About 4 s go to Ceph's own detection. We did not trace the rest. | Open. The guarantees now state it. |

The check itself was wrong five times, and was corrected by its author. Its model had a timer without a delay due at `now()`, not a microsecond later. It ran a new load against an old application. It expected an exponent of eleven digits to be accepted.
It took its application's panics for the runtime's. And it first damaged a Kafka record that was still being replicated, which Kafka itself refused.

Not covered: peak load (the most was 9,000 calls a second), wrong clocks, bad code, slow disks, damage inside Ceph, a full Ceph, secured Kafka or S3, expired certificates, webhooks and the project's own clients.
The power cuts were not real reboots, since the boot ID was replaced under a running kernel, and they were not repeated on a later commit.

## The round of fixes, at commits a943268 and 4561f66

[The bugs](bugs/README.md) of commit 3d6868b were fixed, and two independent checks then recorded clusters under load and faults. Neither has seen later commits. The machine was busy, with load averages of 35 to 135.

**Larkspur, at 4561f66, with seed 2027.** 23 scenarios ran once each, eight of them on Kafka and Ceph: 10 million requests and 1,240 faults, and 30 planted errors that the judge caught. All 81 promises that they cover held.
The longest wait for a commit was 19.3 s, after a busy outage of the store and the loss of all workers.

**Other promises, at a943268, with seeds 1 to 5.** About 113,000 requests covered Python, upgrades, sorted maps, damaged and swapped files, clocks, clients, tokens and TLS, and data that 3d6868b had stored. Many were covered only in part. Four promises were broken:

| found | fixed in |
|---|---|
| An upgrade that renumbered the tags of a Python union was accepted, and misread stored values. | [L6](bugs/L6.md) |
| A `datetime` whose UTC time is outside the years 1 to 9999 blocked every upgrade. The fix for L5 had caused that. | [L5](bugs/L5.md) |
| As the key of a sorted map, such a time committed and could not be read. | [L4](bugs/L4.md) |
| A restore took an older backup when the newest had lost its index. | [W22](bugs/W22.md) |

It did not reach unsafe Kafka settings, the forgetting of expired IDs, bursts and fairness under overload, the pace of compaction, autoscaling, log lines, metrics, the tutorial, containers, colliding hashes, or Rust's own types and upgrades.

**The first reproductions, at b33171f.** Of 110 scripts, 108 held, one of them only when it was run again with the launcher that it needs. [H33](bugs/H33.md)'s failed, as expected.
[L14](bugs/L14.md)'s failed once because commits did not resume, and left no logs. It then failed once more in about 35 runs. That time the failing disk had made ext4 abort its journal, so that nothing could be written any more.

**The simulator, at b33171f.** Of 24,000 mixed seeds from 27010200 on, one failed: see [W9](bugs/W9.md). The planted bugs were not run again.

## The second landing of fixes, at commits 40d9e87, 9750a70b and de1c71ba

**Other promises, at 40d9e87.** An independent check wrote applications in Rust and Python, and a model. Six runs with seeds 1 to 6 had 150,097 requests, 126 faults, 12 upgrades and 12 purges, and no reply differed from the model's. It caught the four errors that it planted.
It also ran 122 chains of upgrades, about 100 kinds of value, over 100 damaged or old files and 126 racing backups. Those showed 13 bugs: [L20](bugs/L20.md) to [L25](bugs/L25.md), [W23](bugs/W23.md), [W25](bugs/W25.md) to [W28](bugs/W28.md), [B14](bugs/B14.md) and [B15](bugs/B15.md).
All are fixed, except for a part of [L24](bugs/L24.md). It did not reach the Rust tutorial, wrong clocks, power cuts or the containers, and covered compaction, traces and colliding hashes only in part.
Its Python run was repeated at a027311a with seed 11: 40,576 requests and 33 faults, and no difference.

**Larkspur, at 9750a70b, with seed 2029.** 23 scenarios had 9.7 million requests and 1,062 faults. No reply was wrong and nothing was lost. The machine was badly overloaded, and **five scenarios missed a time limit**:

| scenario | load average | what was late | the same seed at de1c71ba |
|---|--:|---|---|
| A zone of Kafka, Ceph and workers fails | 396 | No commits for 60 s. Kafka took 20 s to replace its leader, and the load from Ceph 26 s. | held, at most 15.2 s |
| Old disks | 412 | No commits for 65 s after a crash of all nodes. Then two workers preloaded for 145 s: [H7](bugs/H7.md). | held, at most 13.2 s |
| Any faults, on Kafka and Ceph | 366 | No commits for 52 s. Not traced. | held, at most 11.9 s |
| Workers are cut off from the store | 432 | A worker did not rejoin in 150 s: [H45](bugs/H45.md). | held |
| Random cuts | 140 | The same. | held |

Each was repeated once, after the fixes for H7 and H45, at load averages of 40 to 120. We put the three pauses down to starvation, and did not change anything for them.

**The first reproductions, at de1c71ba.** Of 110 scripts, 107 held. Those of [H30](bugs/H30.md) and [H37](bugs/H37.md) failed, and fail in some runs, so both bugs have a remainder.
[H35](bugs/H35.md)'s could not run, and then held in four of six more runs. In the one that we examined, the new OSD had started, but the script never saw the line that it waits for in the monitors' logs.

## Other promises again, at commit 161bbe7c

An independent check tried what earlier ones had not reached, and variations of the known bugs. The load average was 20 to 180.
**No committed call was lost, and no reply under faults differed from the model's.** It found 13 bugs, mostly in clients, exports and the gateway's limits.

| subject | promises | what ran | result |
|---|---|---|---|
| Wrong clocks | P67, P71 to P75, P112, P118, P121 | Seeds 31011, 31014 with scaling, and 31015 on Kafka and Ceph: 84,548 requests in Python. The clock of one machine of three jumped 40 times, by 3 s to 158 years, among kills, freezes, upgrades and purges. | held; the longest gap was 21.3 s |
| All clocks jump | P29, P71, P100 | Ahead, and then back during a crash of all nodes, six times. Backups, purges and restores beside a wrong clock. | held |
| Scaling | P109, P112 | Seed 31013: 26,664 requests, with nine changes of size among other faults. | held |
| Two faults at once | P65 | Seed 31012: 38,159 requests. Objects were removed, cut, swapped or flipped 12 times, each time with a node's failure, and put back later. Twice, all objects were lost for good. | no wrong answer; commits stopped after the loss for good |
| A failing S3 | P65, P102 to P104 | Seeds 31041 and 31042: 38,240 replies and 38 backups, with late writes and deletions, garbled answers, incomplete listings and killed workers. | held |
| Power cuts | P1, P5, P67 | Seeds 31001 to 31004: 58 cuts on the embedded log, also with full disks and failing writes. Cuts right after `credentials`, `token add`, `backup`, `restore`, `export`, `purge` and `upgrade`. | held |
| Events | P85, P89, P93, P101 | Seeds 31031, and 31032 on Kafka: readers that pause, beside kills and purges. A webhook that was killed 12 times, with a failing receiver. | held |
| Tokens and hostile input | P134 to P136, P139 to P141 | Seven tokens on 15 requests, about 20 floods, and 16 hostile arguments in Python. | V8 to V11 |
| Clients | P126 to P128 | Forks, and calls and events through a proxy that cuts and garbles. | W30, W31, W34, H46, H48 |
| The rest | P78, P95, P96, P119, P125 | 160,000 timers at once, exports of odd values, 34 refusals that Python code tries to catch, and the Rust tutorial as written. | W32, W33, W35, B18 |

| bug | found |
|---|---|
| V8 | Without a token, 6.5 MB of HTTP/2 requests took a gateway to 2.5 GB. |
| W30 | The Python client gave an event another ID than the webhook does. The second fix for [W27](bugs/W27.md) had caused that. |
| W34 | The Rust client sent `Some(f64::INFINITY)` as `None`, and one variant of an untagged enum as another. The calls committed. |
| W35 | A pure function under `functools.cache` took one instant in two offsets for the same argument. A call got the wrong date, and its replay stopped the cluster. |
| W32 | A Python application's `export` printed `null` for an infinity or a NaN. |
| W33 | Beside a map key that is not text, `export` printed times and 128-bit integers as lists of bytes. It also merged two keys. |
| W31 | In Python, a stream with `follow=False` looked complete if its client was closed meanwhile. |
| V9 | A token that may call nothing got most other calls refused, with batches of junk whose rejections it never read. |
| V10 | One short argument froze a Python gateway, through an enum's `_missing_`, or through `int` of a `Decimal` in `__post_init__`. |
| V11 | Each new value of an `IntFlag` argument stayed in the memory of a gateway and a worker. |
| H46 | One result or event with a repeated name blocked the TypeScript client's stream, and the other calls of its batch. |
| H48 | 20,000 calls that kept getting `retry` held up all other calls of a Python client. |
| B18 | Without a terminal, a signal to the process group of `up` left no last checkpoint, so an edited application was refused. |

The check itself was wrong twice, and was corrected by its author. It first gave all Python nodes the same clock, and it took a partial backup for a damaged one.

It did not reach the containers (P132), for lack of a Docker engine. Nor did it reach power cuts on XFS or on Kafka and Ceph, wrong clocks on Kafka's and Ceph's own machines, variations of [W6](bugs/W6.md) and [W12](bugs/W12.md),
or P62 to P64, P70, P111, P117, P131, P137, P138 and P142. The runs with a model used only Python.

## Faults under load again, at commit 2e997abc

The independent recorder ran its 23 scenarios with seed 2030: 9.7 million requests and 1,164 faults. **No reply was wrong, and nothing that had committed was lost.** It caught all 30 errors that it plants in its own record.

Two scenarios missed the 30 s, while builds and other tests kept the machine's load average at 160 to 190, on 32 cores.

| fault | pause | where the time went |
|---|---|---|
| A restart of all nodes on Kafka and Ceph | 34.7 s | The brokers took 18 s to start, and their controller then timed out their heartbeats. |
| A busy outage of the store, and the loss of all workers | 60.1 s | The first view came after 34 s, and the replay took 22 s. |

The longest pause in the other scenarios was 28.0 s, at a load average of 150. With the embedded log it was 10.7 s.

Both were repeated once with the same seed at commit d99d4fe2, with nothing else running, and held: the pauses were 12.3 s and 15.8 s. At that commit, all 110 scripts of the original bugs passed in one run.

## The remaining promises, at commit d99d4fe2

An independent check tried the promises that the check of 161bbe7c had not reached, and more variations of the known bugs. The load average was about 25 to 75.
**No committed call was lost, and no reply under faults differed from the model's.** It found four bugs. One stops commits, and the others are minor.

| subject | promises | what ran | result |
|---|---|---|---|
| A model, in Rust | P11, P65, P71 to P83, P109, P112, P121 | 125,382 requests among kills, wipes, freezes, upgrades and purges. Seed 41011 added scaling, 41012 ran on Kafka and Ceph, 41013 had a wrong clock, and 41014 damaged objects. | held; the longest gap was 5.8 s |
| Storage | P1, P5, P67, P85, P93, P102 to P104 | Eight power cuts with full disks and failing writes (seed 41021), readers beside purges (41031), and backups on a failing S3 (41041). Backups into the cluster's own folders, and starts without the log or the store. | held |
| Bad calls | P62 | 23 calls, reads, callees and timers in Python that hang, crash or exit, beside other calls on three workers (seeds 41001 to 41003). 14 more on one worker. | H52; the longest gap on three workers was 1.4 s, with a `--call-time` of 1 s |
| A call that crashes the runtime | P63 | One such call on three workers, beside other calls. | held; the longest gap was 3.6 s |
| A replay that differs | P64 | Ten differences, each in only one thing, such as a result, a sum, an event or a timer. | held |
| Memory and scaling | P70, P111 | One survivor of three for 460 MB, with a limit of 512 MiB. `--workers 1..3` with a kill. | held |
| Protocols | P117 | A lower and a higher number at each node's port, and an altered `format` file, which was refused as damaged. | held |
| Metrics | P131 | The counts of outcomes, the sum of the stages, `status`, and one trace. | held |
| Certificates | P137, P138 | Five kinds of stranger at each node's port, a renewal, four sets of files that do not fit, and a new authority. | H51 |
| Web pages and tokens | P134 to P136, P142 | 23 sets of headers on seven kinds of request. Racing revocations, and missing or empty files of tokens. | held |
| Versions | P26, P116, P127 | Nine changed functions through gateways of both versions ([W6](bugs/W6.md)), 29 ways to load a setting, and three clients whose second attempt is refused. | W36 |
| Values | P118, P120 | 48 Rust bodies against a plain struct, 55 uses of Python's library, and about 60 ways to write or look at a Python field. | held |
| The rest | P36, P52, P97, P130 | `now()` after seven kinds of freeze, a backup beside a deposed broker ([W12](bugs/W12.md)), outputs that are full or closed, two workers of one name, and the folder of a killed `up`. | B19 |

| bug | found |
|---|---|
| H51 | Nodes loaded a certificate that their `ca.pem` did not vouch for, and commits stopped. `credentials --renew` issued one after the authority had been replaced. |
| W36 | Which data files exist while a Python application loads was not in its version. After a file was added, `upgrade` succeeded and changed nothing. |
| B19 | After `up` was killed and another cluster took its ports, `call --dir` committed in that other cluster. |
| H52 | A call that sent SIGINT to its own process was never set aside. Other calls went on. |

Seven of the 55 uses of Python's library differed from plain Python. Five use IO or a clock inside, such as `mimetypes.guess_type`, and aborted with `not_deterministic`. Two ignored what the module had set in `decimal.getcontext()`, since each function starts with a new context.

Four errors were planted in the record of seed 41011, and the model caught three. It missed the removal of one timer's run. That leaves no trace if the run had no effect and the timer was later cancelled or replaced, but we did not confirm that this was the case.

The check did not reach the containers (P132), a stored format with a valid but unknown number, or the data of earlier releases. Nor did it reach power cuts on Kafka and Ceph, or new variations of L1, L3, L5, L6, L9, W8, W10, W11, W20, V1, V3 to V7, H2 to H8 and H10 to H13.
Its runs under faults lasted 30 to 70 s each, at about 500 requests a second or fewer.

A later check of the same commit tried variations of some of those, on real clusters with the embedded log. It found two more bugs.

| bugs | what ran | result |
|---|---|---|
| L5, L6 | 49 changes of a stored Python type, with generics, `TypedDict`s, flags and the keys of sorted maps. | None lost data in one upgrade. An enum that becomes an `int`, and then another enum, is not followed through both. Nor is a `NamedTuple` through a `tuple`. |
| W10, W11, B9 | Timers of types that swap names or are dropped, nine upgrades to and from conversions, and a purge of converted and dropped fields, large and small. | held. A conversion whose body changes under its old name is not noticed, and the guide now warns of that. |
| L3, V4 | Offsets in seven kinds of field, a timer and an event. Twelve ways for a `__post_init__` to fail in a gateway. | held |
| W19 | 49 calls, both in the test kit and on a cluster. | [W38](bugs/W38.md) |
| W20 | The command, the Python client and `curl` read a topic to its end while the gateways or the log were killed. | held |
| L9, H6, H8 | A worker that joins with an empty or a copied store, three ways to refuse connections, and spares that keep crashing or stalling during a bootstrap. | held; the longest pause was 3.1 s |
| B1, H12, H20 | Three chains in which every third call aborts, loops over large Python fields, and endless loops with and without `gather`. | [H53](bugs/H53.md). The chains took at most five epochs. With short keys, an endless loop passes `--call-time` before the transaction's limits, and is set aside. |
| L1, W8, W14, V6, H17, H19, B3 | With the fixes for W37, W38, H52 and H53: a pool of forked clients, sets in seven kinds of argument, four kinds of finalizer, five kinds of colliding key, a late import, a callee's exception, and timers that need an overloaded entity. | held |
| H10, H13 | With those fixes too: 60 timers that each delete 30,000 entries under long keys, and 30 s of calls and timers whose callee's callee crashes. | held; the longest pause was 3.5 s |

It only read the accounts of W15, V1, V3, V5, V7, H3 to H5, H11, H14, H16, H18, H21, B4 and B6 to B8, and did not reach H2 and H7. It ran no variation in Rust.

## The checks after the last fixes

These ran side by side on one machine with 32 cores, at load averages of 30 to 200. Their findings led to more changes, so most ran on a commit just before the last one that changed code, 2b09c587.

| check | commit | result |
|---|---|---|
| The recorder's 23 scenarios, seed 2041 | fddc6126 | 10.1 million requests and 1,107 faults. No reply was wrong, and nothing was lost. **One pause took 31.3 s**, at a load average of 170: a busy outage of the store, and then the loss of all workers. |
| The same, seed 2042 | a54c3d88 | All held. That pause took 24.7 s, and was the longest. |
| 100,000 mixed seeds from 94,000,000 | fddc6126 | **Two failed.** One was [H54](bugs/H54.md), and the other a fault of [the check of the time](bugs/W9.md). Both are now tests. |
| The 110 scripts of the original bugs | a54c3d88 | **107 held, two broke, and one could not stage its fault.** See below. |
| The planted bugs of detection, timers and events | bde1d053 | All 53 were found. So were the first 4 of the commit rule's 14; we stopped that run for lack of time. |
| `chaos` at 250,000 calls a second, with and without a frozen worker | a8074dbb | Every promise held in [three runs](bugs/costs.md#the-last-fixes), on a machine of their own. |
| Ten minutes of `chaos` on Kafka and Ceph, seed 4107 | 2b09c587 | Every promise held through 55 rounds of faults. The longest pause was 15.8 s. |
| Power cuts in all eight modes | d99d4fe2, or that with L10's last fix | All held, on ext4. |
| The demo, in a fresh clone | a8074dbb | Passed. |

One of the broken scripts showed that the fix for [B20](bugs/B20.md) had brought back B6, so that fix was undone.
In the other, all brokers had crashed and one had lost its last records. No deposit was missing and no reply had changed, but 539 of 2,060 repeated IDs had no answer when the script's 40 s were over. The load average was about 130.
The nodes' logs were not kept, and **we do not know the cause**. At 2b09c587 all three scripts held in one more run, as did those of B3 to B5.

## After recorded outputs, the replicated log and standbys

These ran on one machine with 32 cores, beside the full tests.

| check | commit | result |
|---|---|---|
| 14 scenarios on the lone embedded log, seed 4302 | f63a734c | All held. The longest pause was 8.4 s. |
| `replicas` and `store-outage` on Kafka and Ceph, seed 4301 | e5e4e88b | No wrong answer, but **pauses of 32, 50 and 57 s**, at load averages of 250 to 530. In the longest, the workers waited 41 s for Kafka to start. We did not trace the others. |
| The same, at a load average near 50 | f63a734c | Both held, with pauses of up to 14.2 s. |
| The other six, on the replicated embedded log and Ceph, seed 4302 | f63a734c | Five held. In `store-replay`, **two workers used 517 and 557 MiB under a limit of 512**, while they read a long outage's outputs from the log. |
| 138 scripts of known bugs | e5e4e88b | None broke. One could not stage its fault on the overloaded machine, and one needed the launcher named. W40's needs [overflow checks for the whole profile](bugs/W42.md). All three then held. |

A round of that recovery took 16 of the log's largest records, however few workers shared them, and each is copied several times on its way. A round now takes one for each worker, up to 16.
The same seed then held in one run. No worker reported being short of memory, and the outputs were applied in 1.1 s instead of 1.5.

### What it all costs on one machine

The sale ran at 250,000 calls a second for 10 s, with 12 workers on the lone embedded log, on a quiet machine. The builds took turns. Every check passed, and nothing was refused.

| | cd38d0cb | 32ab2f73 |
|---|---|---|
| p50, ms | 8.4, 8.1, 8.1 | 13.7, 14.1, 13.9 |
| p99, ms | 22.6, 17.5, 18.3 | 23.9, 23.2, 23.0 |
| the workers' CPU time for a call, µs | 42.7, 42.8, 42.3 | 46.5, 46.7, 46.9 |

So a healthy cluster is slower than it was. The [append of outputs](recorded-outputs.md) adds about 5 ms. [Standbys](standbys.md) and overflow checks take more CPU time than [cheaper calls](call-boundary.md) save.

## The newer promises together, at commits ddd5a903 to 51cbe272

The Go recorder and `chaos` run only Larkspur, which has no action, index or job. The fault tests of those three use a lone log and no zones, and the simulator takes one of them at a time.
So an independent check wrote one Python application that has them all, with timers, events, deletions and an indexed conversion. It is `testing/together` in commit 10c36f92.

- **The cluster** has three zones, each with a replica of the log, a coordinator and two workers. There are also two gateways, two runners, a folder as the store, and a provider of payments that fails a quarter of its requests.
- **The faults** come up to 8 s apart, to one node, a few, a zone or all: kills, SIGTERM, freezes, stutters, empty disks and old copies. Rebuilds and purges run beside them. Each minute an upgrade adds or drops two indexes, and a worker dies in it.
- **The judge** runs the same application on plain dictionaries, in the order of positions. Each timer, continuation and call of a job emits an event, which gives its position. Every reply and every event must match.
  It caught all 16 errors that were planted in a record.

| promise, beyond those of 3d6868b | how it was checked |
|---|---|
| An action is tried only if its transaction committed, with one ID, and no more often than allowed. | Each request that the provider got, against the model's actions. |
| One continuation commits, once. Until then the action is listed. | Each action had exactly one, or its entity had been deleted and it was stuck or had no effect. |
| A refused action had no effect, and no result is lost. | The provider's own account. Each unknown failure was refunded. |
| A query returns what a scan would, with its transaction's own changes. | Six indexes, from reads, calls and functions. At the end, every page. |
| No transaction makes a duplicate, and an incomplete index answers nothing. | The model predicts each `duplicate`, also during builds. |
| An edited conversion never leaves an index wrong. | 20,000 entities, of which the edit changed one with a long value. It was refused just after the first upgrade, after a purge and in a rebuild. Other edits were refused as a rollback and on a stopped cluster. No faults. |
| A job calls each entity once, misses none that stays, and calls none after a cancellation. | Each call against the model's range, for maps and indexes. |
| Its continuation comes last with exact counts, and each abort is reported. | Against the events and `failed_timers`. The model must abort there too. |
| The replicated log survives one empty or old disk, also in a crash of everything. | The record, with all workers wiped before the last reads. |
| A promoted standby has its owner's state, also when a zone is lost. | The record, with repeats of old IDs. |
| An upgrade loses no pending action, job or timer. | The record, by the steps for separate machines. |

These were left to the project's own tests: an action's `concurrency`; operators' commands on stuck work; a failover while the store is away; a replica's new address; moving the log;
declared constraints and versions; functions that are not deterministic; old data; `import` and `feed`; the cluster's time; and restores, which [an earlier check](indexes-and-jobs-check.md) tried without actions. It cut no link and no power.

**Every promise in the table held.** These were debug builds, offered 220 to 600 requests a second at load averages of 60 to 560. At 600, `buy` was overloaded throughout.

| seed | faults | replies | actions | jobs | longest pause, s | latest timer, s |
|---|--:|--:|--:|--:|--:|--:|
| 1 | 8 | 23,965 | 8,133 | 12 | 1.8 | 0 |
| 2 | 70 | 115,370 | 44,200 | 95 | 6.8 | 13 |
| 3 | 57 | 108,729 | 42,758 | 81 | 12.0, with all nodes down or starting for 10 | 10 |
| 4 | 78 | 110,338 | 43,333 | 89 | 5.7 | 5 |
| 5, with checkpoints 200 ms apart | 55 | 79,691 | 30,180 | 58 | 5.4 | 10 |

All ran on ddd5a903, and seeds 3 to 5 had the first of these two fixes.

| found | cause | fix |
|---|---|---|
| `if key in map: del map[key]` logged 2,056 warnings with `KeyError` in seed 2. No reply was wrong, but such a call lost an epoch. | A [predicted entry](jobs.md#what-limited-it) was there only for its first lookup. It was also there after the run had removed it unread. | The entry goes into the run's copy, and none is predicted for a key that the run has written. Seed 3 logged no such warning. |
| A worker loaded and dropped one standby again and again, and made none of its later ones. | Once it was dropped, it was again taken to have the average size. | Its size is remembered for five minutes, and the others go first. |

### Simulator seeds

A seed took 0.5 s of CPU time on that machine, so **the planned 100,000 did not fit.** 39,923 ran, over all kinds of run: 13,175 from 4,000,000 on ddd5a903, 6,275 from 4,100,000 with both fixes, and 20,473 from 4,200,000 and 4,400,000 on d97b8288.
None gave a wrong answer. **Four missed a time limit.** Each of these three kept every other promise when it was given more time. We changed no limit, so a long run still has such failures.

| seed at ddd5a903 | missed | cause |
|---|---|---|
| 4001381 `--pieces` | The audit ended after about 95 s, of 60. | It draws a window of one byte for large values, so the audit's reads fetch one value an epoch. Epochs take 0.2 s, with outputs in records of 160 bytes. |
| 2151492856 `--jobs` | The last call ended after 32 s, of 30. | Commits never stopped. Bursts of up to 600 slow calls at a hot key went through at 38 a second, in nine epochs a second. |
| 17180135972 `--deletions` | A purge took 33 s, of 20. | Clean-up waits for up to two minutes while standbys are loading. The simulator keeps raising the pressure on memory after the faults, so they kept being dropped and loaded. |

The last trace showed the second bug above, which we first took for the whole cause. With the fix that purge took 16 s, but the loads went on, so the seed is no test of it.
The fourth, 17180149479 `--deletions`, has the same cause, and fails on both ddd5a903 and d97b8288. We left that wait in place, since a purge that overrode it would delete what standbys are loading.
In a fifth, 4208348 `--flaky` on d97b8288, **a log that was flaky for everyone caused an eviction.** We did not trace it.

**Seed 188 of `--indexes` hid no bug,** and [its lighter workload](indexes.md#checks) stayed until [B39](bugs/B39.md). With the old one, epochs of one record and a bound of 5 ms on unsaved work let the cluster read about five records a second.
The clients repeat without backing off, and had left 370 in the log. The seed passed with more time, and also with clients that back off. The new workload has the same calls and checks, and two thirds of the seeds still send a record for each.
With that draw forced, 1 of 490 seeds failed. It is 397, in which input is screened as well, and about 100 records queue. It passed in the same two ways.

### Chaos

Both runs took ten minutes, with the workloads `mixed`, `sale` and `hold`, on a release build of 48743cd8 with the two fixes.

| run | load average | result |
|---|---|---|
| `--seed 4401 --replicated --read-rate 500` | 250 to 460 | **No verdict.** After seven rounds of faults, the last read of the topic `tickets` got 503 until `chaos` gave up, so the history was not checked. |
| `--seed 4402 --rate 1k --read-rate 200 --fans 20k`, on the lone log | 70 to 340 | Every promise held through 82 rounds and 1.4 million requests. The longest wait for commits was 2.3 s. |

The second is lighter, and does not stand in for the first. There, commits had stopped while all of Ceph's OSDs restarted. Epochs then had thousands of calls and late timers, and took 5 to 9 s each. A read with `follow=false` waits only 5 s for events.
The last round lasted 30 s, so it may also have missed the promise that commits resume. A lack of CPU time is the likely cause, since encoding a checkpoint of 2 MB took 0.6 s, but **we have not shown that it was the only one.**

### After the last changes to recovery and relief

These ran beside two full test runs, at load averages of 40 to 330. Between 78da5438 and c0bb9baf, the product gained only one retry of a query to Kafka.

| check | build | result |
|---|---|---|
| every scenario, seed 7401 | 78da5438 | No wrong answer in 10.0M requests and 1,196 faults. **`store-outage` paused for 43 and 44 s**, where 30 are allowed. The next longest wait was 28.8 s. |
| `store-outage`, seed 7401, with a larger share of the CPU | c0bb9baf | It held, with a longest wait of 18.1 s. |
| every scenario, seed 7402, likewise | c0bb9baf | Every promise held, in 9.8M requests and 1,169 faults. The longest wait was 19.7 s. |
| `chaos --seed 4401 --replicated` as above, likewise | 78da5438 | Every promise held, in 39 rounds and 5.3M requests. The longest wait was 4.9 s. |

In the pause of 44 s, Ceph's own log shows that its S3 gateway needed 33 s to start. We raised the checker's scheduling weight after that scenario, and changed nothing else.

**What we would do differently.** One machine ran builds, test suites and fault checks at once, and most failures then cost time only to show that they came from the load.
The load did find real races in tests, which are in [the entry on test time](test-time.md). And the whole sale came too late for fixes of what it found in the store.

## New seeds of the simulator, at commit faa61d04

We aimed at 20,000 seeds from 9,100,000 on. **11,300 ran** on a busy machine: 1,800 of `--mixed`, and 500 of each of the other 19 kinds. **Three failed,** each on a time limit. None gave a wrong answer.

| seed | missed | cause |
|---|---|---|
| 9101295 `--stalls` | No checkpoint came for 30 s. | [H88](bugs/H88.md), which is fixed. |
| 9103020 `--restores` | The last call was answered after 33 s. | [H91](bugs/H91.md), which is fixed. |
| 9110657 `--actions` | The audit had not ended a minute after the faults. | [B39](bugs/B39.md), which is open. |

The run was not repeated on the code with those fixes.
