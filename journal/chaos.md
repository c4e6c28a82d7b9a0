# Chaos on real processes

The simulator runs the protocol, but not sockets, Kafka, Ceph or the launchers that bring their
replicas back. `chaos` covers those, and doubles as the failover benchmark.

## Decisions

**Hold a fault until commits resume.** If a fault is healed after a few seconds, a cluster that never
replaces a worker passes. So each round works out whether what is left should be enough, and if so
heals nothing until commits flow or 30 s have passed.

**Time from a call first sent after the fault, and take the longest gap too.** Either alone flatters.
A worker cut from the log "resumed" in 89 ms, because the others' shards went on for a moment, and
then nothing committed for 1.7 s.

**The command moves itself into a nameless network namespace**, which routes between one namespace
for each node. A bridge and rules on the machine's own network would need cleaning up after a kill;
these end with the process. The price is that Kafka and Ceph must be installed before it moves.

**Delay is a TUN device and a queue.** The test machine's kernel has neither netem nor nftables'
`queue`. A routing rule sends one node's packets into the device, and a thread writes them back
100 ms later. That is 30 lines, where `wirefilter` would need two more packages and two daemons a link.

**An old disk is a copy from before the load**, taken while the node is frozen. As a run goes on, the
same copy comes to predate restarts, wipes and trims, which are different cases for Kafka and Ceph.

**Each timed trial has its own load**, so the wait for a replica to catch up is in nobody's timeline.

## Can it fail?

With a planted bug, replies that leave before their cut counts, a run of 40 s failed: three requests
were ordered after ones sent later. That is all that it saw, since the new view ran nearly the same
input and got the same answers. Chaos is weak on narrow races, which are the simulator's job.

## Timed faults

One run each, of a debug build, on 32 cores that other work kept at a load average of 60 to 140. So
detection times mean something, and the rest is an upper bound. `sale` at the rate shown; R is Kafka
and Ceph. Times are in seconds.

| fault | cluster | evicted after | resumed | longest gap | target |
|---|---|---|---|---|---|
| kill a worker | R, 8 workers, 10k | 0.17 | 1.4 | 0.9 | 2 |
| kill a second one during recovery | 4, 5k | 0.14 | 0.5 | 0.6 | 2 |
| kill a coordinator and a worker | 4, 10k | 0.46 | 1.5 | 1.6 | 2 |
| freeze a worker | R, 8, 10k | 0.90 | 1.6 | 1.3 | 3 |
| cut a worker off | R, 8, 10k | 0.91 | 1.9 | 1.6 | 3 |
| the same, outgoing / incoming only | 4, 5k | 0.94 / 0.88 | 1.8 / 1.5 | 1.6 / 1.4 | 3 |
| cut between two workers | 4, 5k | 0.92 | 1.5 | 1.5 | 3 |
| cut a worker from the log | 4, 5k | 2.2 | 0.1 | 1.7 | 3 |
| cut a worker from the store | R, 4, 10k | 5.4 | 0.1 | 2.9 | 3 |
| a tenth of the processor | 4, 5k | 4.1, once in 25 s | 0.3 | 0.4 | 10 |
| 100 ms of delay | 4, 5k | 3.8, once in 25 s | 0.8 | 0.8 | 10 |
| no fault, one hot key (`floor`) | 4, 20k | never | | 0.3 | |
| coordinators dead / frozen for 60 s | 4, 10k | never | | 0.2 / 0.2 | no pause |
| a gateway killed / frozen / cut off | 4, 10k | never | | 0.2 / 0.1 / 0.05 | no pause |
| a log replica killed / frozen | R, 8, 10k | never | 1.2 / 1.1 | 1.1 / 1.0 | 5 |
| the same, wiped / cut off | R, 4, 10k | never | 1.1 / 2.2 | 1.1 / 1.8 | 5 |
| the same, with an old disk | R, 4, 4k | never | 2.7 | 2.5 | 5 |
| a store replica killed / frozen | R, 8, 10k | never | | 0.03 / 0.2 | no pause |
| the same, wiped / old disk / cut off | R, 4, 4k | never | | 0.1 / 0.3 / 0.1 | no pause |
| the whole store down for 20 s | R, 4, 10k | never | | 0.1 | no pause |

After two log replicas were restarted, commits took 7.5 s to resume, and after a kill of everything
12.9 s on Kafka and Ceph, and about 0.5 s on the embedded log and store.

Two trials missed their 2 s: killing two workers (3.4 s) and wiping one (2.3 s), under `mixed` at 10k.
That cluster was overloaded before the fault, with a p99 of 4.9 and 6.7 s. The evictions took 0.3 and
0.2 s. Recovery replays as fast as the cluster runs, so it needs spare capacity.

The bound on memory was tried once by hand, with one worker whose folder store was taken away. Calls
committed until it held 1,034 MiB of new profiles, in 1.6 GB of memory. Then they got `retry`, and they
committed again 0.1 s after the store was back.

## What it found

No wrong answer, and one promise broken in two runs. Both seeds passed after a fix.

| random faults | rounds | requests checked | longest wait for a commit |
|---|---|---|---|
| 5 minutes, embedded, 4k calls a second | 36 | 3.1 million | 3.7 s |
| 8 minutes, Kafka and Ceph, 2k | 35 | 2.5 million | 9.7 s |
| 30 minutes, Kafka and Ceph, 2k | 130 | 7.4 million | **42 s**, twice |
| the same seed, after the fix below (9497126) | 129 | 7.4 million | 24 s, after a kill of everything |
| 30 minutes, 8 workers, 4k, on a starved machine (af61f3f, seed 2155366831) | 83 | 13.9 million | **58 s** |
| the same seed, alone on 8 cores (3ccdeb0) | 88 | 14.0 million | 18.6 s, after a kill of everything |
| the same again, with trails and mending (01c6570) | 79 | 13.9 million | 18.2 s, after a kill of everything |
| 25 minutes of every fault, otherwise the same (01c6570, seed 1) | 95 | 11.9 million | 19.2 s, after a kill of everything |

**The run on the starved machine broke the promise of 30 s.** Other clusters and compilers, some at a
higher priority, took the load average to between 190 and 285 on 32 cores. In those minutes Kafka's
controller needed up to 11 s for one event, and loading a few partitions took 14 to 23 s. The report did
not yet say when the longest wait fell, so blaming the machine is likely, not proved. But the logs also show a
fault of ours: in half a minute the coordinators evicted five healthy workers, one after another, as slow or
cut from the log or the store, and each view had more to load. Such evictions
[now back off](failure-detection.md#evictions-that-do-not-help).

The repeat had a virtual machine to itself, but one of 8 cores, which the cluster alone kept at a load average
of 25 to 50. Its second longest wait was 8.7 s. The catalogue has grown since the first run, so the seed draws
the same faults only with `--except cut-log-inbound`.

A run of 25 minutes that drew the new fault too (a9fedf3: 108 rounds, longest wait 16.5 s) reported commits in one
of ten outages of the log. That was `chaos`'s own mistake. One node was dead and nobody could reach a second, which
it took for two lost. But the second still fetches and stores records, so there was a majority. Such a round now
neither must commit nor must not. Its seed was not kept, so that run cannot be repeated. The last one in the table
stands in for it: it drew the new fault six times, once beside a frozen node, and nothing committed in its 15 outages.
[The independent check](promise-check.md#fault-tests-that-their-authors-had-changed) also staged the case, and wiped
the reachable node once calls had committed. Nothing was lost.

**After eight lost disks, Ceph stopped noticing dead replicas.** In the 27th and 30th minutes a worker
and a store replica failed together, and the survivors waited for the store until the replica was
started again. The other replicas had reported it dead within 5 s, and the monitors ignored them. A
wiped replica returns under a new id, and we keep the old id so that it is never reused. Ceph marks
nobody down while under 30% of its ids are up, and 3 of 11 is 27%. We now set that ratio to 0.
`a_dead_replica_is_marked_down_however_many_were_retired` fails without the setting. No short run
could have found this.

The long run's next worst waits were 21, 16 and 13 s, each after a kill of everything. One round began
while two log replicas were still starting, and so was charged 9 s: the third, with no majority, still
listed them as in sync. `chaos` now also waits until each of them listens.

These cost time:

- **A worker that no gateway reached was never evicted.** For the 40 s of such a cut, the calls whose IDs
  it owned got only `retry`. Its replies now [take a detour](failure-detection.md#a-worker-that-gateways-cannot-reach).
- **A cut from the store was found slowly, and then cost the most.** No checkpoint completed in the
  5.4 s that it took, so all of that was replayed. It now takes about half as long.
- **Taking a worker back paused everyone while it loaded**: 3.0 s, after a run that had stored 6
  million replies. Views that are prepared in advance have since been added.
- **A frozen gateway shows in the p99 (7 s) though commits never pause.** Only the client's timeout
  frees the calls that it holds.

The measuring was wrong twice. The p99 "before" a fault included calls that were still in flight when
it struck, and the gap "after healing" included the outage that the healing ended.

## A frozen store replica

One trial at 250,000 calls a second had a gap of 0.24 s and a p99 of 545 ms. We could not repeat it. Two
more, on a shared machine, had gaps of 56 and 66 ms, and p99s of 142 and 108 ms against 138 and 111 before
the fault. So the cause is not proven. What we looked at:

- **The engine.** No turn of its thread took 12 ms of processor time during or after the stall, though
  changes piled up for 4 s and were then released at once.
- **Old IDs.** A few calls in a million wait for the store, which is too few for a p99. But the gateway
  sent such a call again each second, counted its whole age as a wait in the log, and after 1.5 s took
  the cluster for congested. Then it refused bursts of other calls. That is fixed.
- **The next checkpoint** holds the whole stall: 25 MB a worker instead of 3, which all encoded at once,
  for 110 ms. The mean wait at the gateway went from 35 ms to 87 for half a second. With turns spread
  over a third of the stall it went from about 90 to 117, on a busier machine. That is one sample each.
  We kept the turns, though a worker that dies just then has a second more to replay.
- **Ceph's repair**, once the replica woke: the disk that Kafka shares took up to 730 MB a second.
  Appends went from 17 ms to 51, and the mean wait to 200 ms. That was the largest effect, and we left
  it: a slower repair is a longer time with two copies.

## A Kafka node with a slow disk

An append waits for every replica in the in-sync set, and a follower stays in it while it catches up
once in `replica.lag.time.max.ms`. We made each fsync of one node take 45 ms, one at a time, for each node
in turn, under 5,000 transfers a second. The machine had a load of over 100. These are p99s in seconds:

| the setting | no slow node | each of the three slow |
|---|--:|---|
| 2,000 ms, as shipped | 0.3 | 41, 73, 3.6 |
| 500 ms | 0.3 | 0.1, 49, 1.7 |
| 250 ms | 0.7 | 0.4, 0.4, 1.8 |
| 250 ms, again | 1.5 | 2.0, 0.5, 49 |

A shorter time helps in most cases and bounds none. We take the collapses for the node that leads the
control log, whose fsync no setting skips, but did not confirm it. And at 250 ms one run refused calls with
no slow node. So the setting stays, and [the remedy](../docs/guide/guarantees.md#commits-resume-within-30-seconds)
is to stop the node. Our launcher [now keeps it out](log-failover.md#a-slow-disk).
