# Earlier figures for large state and many machines

These figures are from older commits, and are kept as a record. The current ones are in the documentation, under
[large state](../docs/benchmarks/large-state.md) and [many machines](../docs/benchmarks/many-machines.md).

## Benchmarks of large state

`up --replicated --workers 8`, with Kafka, Ceph and the load generator all on one virtual machine of
32 cores and one disk. Every run passed [the checker](../docs/benchmarks/load-tests.md). Latencies are of committed calls.
*Large state* is 32 partitions of 300 MB: 320,000 wallets that the load uses, each with a random
profile of 30 KB. **Each figure is one run, unless it says otherwise.** Only the kills and the
scaling were measured twice; each section names its commit, and all are from before
[trails](trails.md). The whole sale is in
[benchmarks.md](earlier-figures.md#one-whole-sale).

| machine | processor | other work |
|---|---|---|
| A | AMD EPYC | none, but the host had other tenants |
| B | Intel Xeon | yes, as each section says |

| target | figure | |
|---|---|---|
| a killed worker costs at most 3 s without commits | 0.6 and 0.4 s | met |
| the aim of under 1 s | met here; with 137M small entities, at an older commit, it was 1.3 s | **not at every size** |
| p99 is back under 100 ms within 10 s | 1.4 and 1.0 s | met |
| 8 to 12 to 6 workers pauses commits for at most 250 ms, and refuses nothing | 193 ms, none refused | met |
| with profiles, a purchase snapshots about the same bytes | 80 with, 80 without | met |
| with profiles, `all-buy` keeps 80% of its rate | all of 250,000; one run of two fell 1 s behind once | met at that rate |
| after 5,000 checkpoints a restore takes at most 1.25 times a fresh one | 1.07 | met |
| and a 30 MB partition at most 0.5 s | 43 ms | met |
| compaction adds at most 10% to p99 | 82 ms against 63 | **missed** |
| so do checkpoints | 63 ms against 60 | met, in turns of a few seconds |
| the store holds about twice the live data | at most 1.5 times with rows, 2.2 with rewritten profiles | about met |
| an old ID takes at most 4 bytes of memory | 3.2, and 32 MiB in the whole cluster | met |
| and does not slow new calls | up to 0.1 µs more for each after 100M calls, and 0.2 after 1,000M | nearly met |
| a worker's memory is at most 1.5 times its live state | 1.57 times for the smallest entities, and about 300 MB besides | **missed**, narrowly where the state is large |

### A worker is killed at peak

    cargo xtask large failover --rounds 2

Machine A, commit af61f3f, large state, `sale` at 250,000 calls a second for 90 s. Twice, a random worker
is killed at a random moment, and started again 20 s later. Nothing was refused. The virtual cores waited
13 s in all for the host, over this run and the next section's.

| without commits | detection | rollback | load | replay | profiles all in | p99 under 100 ms after | p99 before | p99 from 10 s on |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| **600** | 50 | 31 | 163 | 414 | 4,731 | **1,351** | 52 | 54 |
| 400 | 46 | 11 | 265 | 139 | 4,727 | 962 | 73 | 78 |

All in milliseconds. The pause is counted in intervals of 50 ms, and each p99 is that of the worst
such interval. Rollback and load are the slowest worker's, and replay is the quickest's, since the
others' includes waiting for that load.

Profiles then [arrived after commits had resumed](loading.md), and now come only when they are read. So the pause is the rows, the
hashes of old IDs, and the replay of whatever followed the last checkpoint. Over the whole run, kills
included, p50 was 29 ms, p99 374 ms, and the slowest call took 694 ms.

![p99 in each second](../docs/benchmarks/charts/state/failover.svg)

The chart is of an older run, at commit 71a4707, whose three kills cost 0.6, 1.0 and 0.75 s. Its lower
humps are each worker's return.

### From 8 workers to 12 to 6

    cargo xtask rescale

Machine A, commit af61f3f, large state, `sale` at 250,000 calls a second for 45 s.

| to | `scale` took | slowest commit in the 2 s before | during, and 1 s after |
|--:|--:|--:|--:|
| 12 workers | 1.5 s | 74 ms | 226 ms |
| 6 workers | 1.7 s | 68 ms | 196 ms |

The longest time without a commit was 193 ms, and nothing was refused. This run did not count the
partitions that moved; [a smaller one did](moving-partitions.md).

### What profiles cost a purchase

    cargo xtask large cost --partition-mb 75 --seconds 12

Machine B with little other work, commit a3dc421. **A quarter of the large state**, and `all-buy`
offered at 250,000 a second for 12 s, straight after the set-up.

| profiles | purchases a second | p99 | workers' processor time each | snapshot bytes each | compacted bytes each |
|---|--:|--:|--:|--:|--:|
| none | 249,708 | 46 ms | 20.0 µs | 80 | 147 |
| 30 KB | 222,684 | **1,426 ms** | 19.5 µs | 80 | 211 |

A purchase costs the workers the same either way. The run with profiles fell behind just after 2.4 GB
had been written. That happened again in one of two runs on machine A, [while the disk discarded as
much](store-and-latency.md#after-a-bulk-load). It caught up within three seconds, and the other
run held 250,000 a second with a p99 of 115 ms. The highest rate with profiles was not searched for.

### Restoring after thousands of checkpoints

    cargo run --release -p epochwright-snapshot --example restore -- STORE profiles [--no-compaction]

Machine B, commit f76c58a, one partition on Ceph. **Other work kept the load between 30 and 290**, so
the ratios say more than the times: each time is the fastest of nine loads, taken in turns with loads
of the same state written afresh. Here compaction always keeps up.

![Restore time against checkpoints](../docs/benchmarks/charts/state/restore-from-ceph.svg)

| checkpoints | 30 MB of profiles | / fresh | without compaction | rows and replies of a sale | / fresh |
|--:|--:|--:|--:|--:|--:|
| 1,001 | 146 ms | **1.27** | 2.1 s | 68 ms for 14 MB | 0.90 |
| 2,002 | 92 ms | 0.76 | 5.3 s | 92 ms for 29 MB | 1.10 |
| 3,003 | 45 ms | 1.03 | 2.5 s | 145 ms for 43 MB | 1.02 |
| 4,004 | 60 ms | 1.02 | 2.4 s | 211 ms for 57 MB | 1.23 |
| 5,005 | 43 ms | 1.07 | 3.2 s | 209 ms for 71 MB | 1.07 |

By the end, the profiles had been stored 7.8 times for each byte changed, and the rows 5.0 times. The
store held at most 2.2 and 1.5 times the live bytes; without compaction it held 29 times. At commit
eacec6f, on machine A, the profiles took 43, 48 and 47 ms up to 3,003 checkpoints, or 0.88 to 1.06 times fresh.

### What snapshots do to latency

    cargo xtask large latency --partitions 1024 --rate 175000 --seconds 30

That command makes a run for each row. These figures are instead from [one run that changed its
settings every 5 s](store-and-latency.md), on machine A at commit eacec6f, with `sale` at 70% of
250,000 and without profiles. **It lasted 150 s, which is too short for the biggest merges.**

| snapshots | p50 | p99 | p99 of each turn | checkpoints wrote | compaction read |
|---|--:|--:|---|--:|--:|
| as usual | 44 ms | **82 ms** | 65, 95, 73, 70 | 10 MB/s | 13 MB/s |
| with merges three times as fast, as in that commit | 49 ms | 98 ms | 97, 88, 70, 116 | 10 MB/s | 26 MB/s |
| no compaction | 37 ms | 63 ms | 58, 71, 61 | 11 MB/s | |
| no checkpoints | 37 ms | 60 ms | 64, 60, 55 | | |

Compaction adds 30%, where 10% is allowed. Checkpoints add 5% here, but an earlier commit on machine B
had 75 ms with them and 35 without, in separate runs.

A merge writes no more than it reads, so write amplification was at most 3.6 here, and at most 4.8
over the twenty minutes of the whole sale, before Ceph's three copies.

### Memory

*Live state* is the keys and encoded fields of a worker's entities, and is the metric `live_bytes`.

    cargo xtask large memory --unreplicated --workers 4 --partitions 512 --partition-mb 3 --rate 125000 --seconds 15

Machine B with other work, commit baf3a47, the mean worker at the end of the load, in MB:

| state | live | recent replies | resident | beyond the replies and 1.5 times live |
|---|--:|--:|--:|--:|
| 9M fans | 115 | 134 | 626 | **319** |
| 51,200 profiles | 424 | 52 | 1,000 | **311** |

So a busy worker takes 1.5 times its live state, its replies, and **about 300 MB more**, for buffers,
compaction and what the allocator keeps. The target allows only for the replies. On one worker that was
given 16M wallets, of 25 bytes each, and then seats:

| live | 50 | 190 | 355 | 539 |
|---|--:|--:|--:|--:|
| resident, commit baf3a47 | 567 | 817 | 1,085 | 1,422 |

That is 1.75 for each further byte, or **1.57** without replies and request IDs. Before entities were
[packed](memory.md) the same run ended at 3,437 MB. The whole sale, which ended with 34.7 GB
in the workers, has not been measured here since. `cargo bench -p larkspur --bench memory` shows an engine alone.

    cargo bench -p larkspur --bench replies -- REPLY_MIB MILLIONS_OF_OLD_IDS

Machine B at a load of about 30, commit 9cbee18, processor time, two turns of runs side by side. One
worker of eight runs four million reads.

| | µs a call | resident | bytes an old ID |
|---|--:|--:|--:|
| every reply kept | 1.59, 1.84 | 352 MiB | |
| old replies evicted | 1.50, 1.87 | 167 MiB | |
| after 100M calls in the cluster | 1.61, 1.96 | 201 MiB | 3.86 |
| after 1,000M | 1.74, 2.04 | 528 MiB | 3.15 |

Each further ID takes 3.2 bytes. The figures above include a share of 32 MiB that is fixed for the cluster.

## Benchmarks on many machines

### Bounded epochs, against the version before

These are older, and ran with 9 Ceph VMs. The *floor* is a program that only sends a purchase's messages in four steps, with no work and no log. The
chart is of one of the runs on quiet hosts.

![Where a call's time goes](../docs/benchmarks/charts/many-machines/stages.svg)

#### In turns with cb628a7

Both clusters ran on the same machines, and the idle one was frozen. Each row has three rounds of 15 or 20 s at 250,000
calls a second. The target is 0.6 of the old p50 and p99, and **it is missed**.

| hosts, commit | floor | cb628a7 | now | ratio of the medians |
|---|---|---|---|---|
| quiet, but the floor met a stall; f4f97f7 | 26 / 150 | 58 / 94, 60 / 89, 62 / 95 | 41 / 76, 42 / 71, 43 / 77 | **0.71 / 0.80** |
| three busy, which we then replaced; f4f97f7 | 33 / 71 | 73 / 114, 80 / 127, 91 / 151 | 53 / 125, 67 / 117, 55 / 107 | **0.68 / 0.92** |
| busy; b73652e | 65 / 209 | 159 / 252, 113 / 215, 97 / 185 | 83 / 244, 78 / 147, 75 / 150 | **0.69 / 0.70** |

On the quiet hosts a call spends 13 ms in the steps, 12 waiting for its cut, and 12 in the gateway and waiting for an epoch.
The tail is the log. Every reply now waits for the slowest append of its epoch, so one that stalls for 100 ms delays
all calls. The worst second there was 148 to 165 ms, where cb628a7 had 102 to 126.

#### Other loads

Commit f4f97f7 on those quiet hosts. Each figure is a run of 10 or 12 s.

| load | cb628a7 | now | target | calls within 4 epochs |
|---|---|---|---|--:|
| `sale`, 200 a second | 44 / 64, 39 / 57 | 27 / 42, 27 / 47 | p50 35 | 100% |
| `sale`, 100,000 | | 38 / 64, 40 / 60 | | 100% |
| the same beside `mixed` at 5,000 | 108 / 253 | 39 / 68, 45 / 81 | p99 1.25 times the above; it was 1.07 and **1.34** | 99.99% |
| `mixed`, 20,000 | 157 / 257 | 51 / 127 | p99 250 | **99.59%** |
| the same with b73652e, on the busy hosts | | 64 / 178 | | 99.96% |
| `best-available`, 30,000 | 64 / 96 | 43 / 66 | p99 250 | 100% |
| `transfer --zipf 0.99 --tight-funds`, 100,000 | 54 / 103 | 52 / 101 | p99 250 | 100% |

### Older figures

The rest of this page is from before [bounded epochs](bounded-epochs.md), when the sale had six steps.

### The machines, and their noise

31 virtual machines (AMD EPYC, 4 GiB a core) on shared hosts:

| role | machines |
|---|---|
| workers | 12 of eight cores, with up to eight workers each |
| Ceph | 12, each with an OSD and an S3 gateway; 128 placement groups, where `ceph.conf` has 16 |
| Kafka | 3 of eight cores; for the table by size and the faults of the log, of four |
| gateways | 3 of four cores, each also with a coordinator |
| load | 1 of eight cores |

Traffic went through user-space tunnels, without TLS. The median round trip between two machines was
0.9 to 1.7 ms, with single ones up to 21 ms on an idle cluster.

**The noise is as large as most effects.** The hosts withheld 0.1 to 0.4 cores from a worker's machine
on average, and up to 1.9 from single machines. Of 21 machines of eight cores, we gave up the five that had
been noisiest. The *floor* is a program that sends a purchase's messages over a grid, in six steps,
and does no work, appends or replies. On 96 processes its p99 ranged from 98 to 674 ms. Each figure is
one run, of commit e9d3f2e unless said otherwise. Runs other than the five minutes and the large
state had one or two million fans.

### Five minutes at 250,000 calls a second on 96 workers

| | floor just before, p50 / p99 | p50 | p99 | worst second | steps | epoch | refused |
|---|---|---|---|---|---|---|---|
| on 12 machines | 69 / 141 ms | 76 ms | **143 ms** | 213 ms | 6.3 | 29 ms | 0 |
| before hubs (3a0b3d8), on 32 of four cores, with a round trip of 2.2 ms | 93 / 348 ms | 159 ms | 315 ms | 453 ms | 7.2 | 70 ms | 0 |

The check replayed 131 million requests. The floor just afterwards was 108 / 674 ms.

![Latency over five minutes](../docs/benchmarks/charts/many-machines/five-minutes.svg)

The bottleneck is still the step. It takes 4.5 ms, because it waits for the slowest of 12 machines,
while an ordinary worker computes for a twentieth of that, and the promoter's owner for a fifth. A call
waits for up to one epoch and runs in the next, and each of the two appends adds 11 ms. No machine was
short of processor time.

### By the number of workers

All on the same 12 machines. Runs of 10 s at 250,000, 6 s at 500,000 and 5 s at 1,000,000: too short to
show more than that a rate is within reach. *Holds* is the highest of those rates with a p99 under
400 ms and nothing refused. The floor ran for 3 s. *Cores* is all worker processes together, without the
tunnels, and includes their waiting awake between steps.

| workers | floor p50 / p99 | promoters | p50 | p99 | steps | epoch | cut | cores | busiest engine | holds (p99) | an earlier pass: p99, holds |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 12 | 23 / 299 | 1 | 63 | **138** | 6.1 | 17 ms | 18 ms | 6.0 | 27% | 250k | 239, 250k |
| | | 1,000 | 71 | **116** | 6.1 | 22 ms | 18 ms | 5.7 | 34% | 500k (351) | 155, 500k |
| 24 | 27 / 256 | 1 | 63 | **142** | 6.1 | 20 ms | 12 ms | 10.3 | 20% | 500k (355) | 217, 250k |
| | | 1,000 | 63 | **111** | 6.1 | 15 ms | 20 ms | 12.6 | 17% | 1M (267) | 140, 500k |
| 48 | 46 / 715 | 1 | 94 | **166** | 6.2 | 24 ms | 29 ms | 12.3 | 18% | 500k (146) | 372, 500k |
| | | 1,000 | 73 | **139** | 6.2 | 25 ms | 13 ms | 12.0 | 11% | 1M (262) | 256, 1M |
| 96 | 98 / 173 | 1 | 109 | **276** | 6.2 | 28 ms | 31 ms | 14.2 | 20% | 500k (310) | 154, 500k |
| | | 1,000 | 76 | **119** | 6.1 | 24 ms | 16 ms | 16.9 | 11% | 1M (218) | 264, 1M |

In the earlier pass a host withheld 1.9 cores from a Kafka machine, and a cut took up to 76 ms, so we
moved Kafka and ran it again. The 276 ms was the first run on the new, cold Kafka. The number of workers
matters less than either.

| size | what sets the latency at 250,000 | what sets the highest rate |
|---|---|---|
| 12 | the two appends, over half of a call's time | one promoter: its owner, about 450,000. 1,000 promoters: engines and steps, which take turns, about 520,000 |
| 24, 48 | steps and appends, about equally | one promoter: its owner, on every epoch's critical path: about 620,000. 1,000 promoters: not reached |
| 96 | steps, then appends | the same: about 660,000 |

**Two machines of eight cores carry the peak's calls**: twelve workers on them held 250,000 a second
for 15 s with a p99 of 131 ms (366 in the earlier pass), and left half the cores idle. So it is the
300 GB, not the calls, that decide how many machines Larkspur needs.

**96 workers on one machine** of 32 cores, with the embedded log (513e039), also held 250,000 a second,
in 15 to 21 GB. Other work kept that machine's load between 27 and 49, and three runs of 6 to 8 s had
a p50 of 59 to 151 ms and a p99 of 343 to 983 ms. In an earlier try, at a load of 100, the cluster
managed only about 26,000 calls a second, and evicted workers as slow.

### Frames

Counted by `epochwright-sim census`, which runs the real workers and coordinator on a made-up network,
with a random application whose epochs took 5 to 8 steps at every size. Each figure is that of the
worker that sent most.

| workers | 12 | 24 | 48 | 96 | 256 | 1,000 |
|---|---|---|---|---|---|---|
| **one to a machine:** frames a step | 11 | 23 | 12 | 18 | 30 | 62 |
| peers that it pings | 11 | 23 | 19 | 25 | 32 | 71 |
| frames a step on the network, from all | 132 | 552 | 579 | 1,692 | 7,680 | 61,256 |
| **eight to a machine:** frames a step | | | | 19 | 40 | 29 |
| peers that it pings | | | | 18 | 40 | 34 |
| frames a step on the network, from all | | | | 132 | 1,004 | 2,555 |

Pings go ten times a second, or more often while a step stalls, and a worker that waits to join pings about 24 members. The rest does not
grow: at most one frame of replies an epoch to each gateway, ten heartbeats a second to each
coordinator, and connections to Kafka (7, counted in the first round on a worker that reads no shard).

### Faults

At 250,000 calls a second on 96 workers. The *gap* is the longest time without any commit, to a quarter
of a second. A worker's machine takes eight workers with it.

![Latency through the faults of workers' machines](../docs/benchmarks/charts/many-machines/worker-faults.svg)

Between faults the p99 of a second was mostly 100 to 200 ms. This run's binary lacked the changes to
the log and to waiting awake that came just before e9d3f2e.

| at | fault | gap (target: 3 s) | p99 back to normal after | busiest survivor, over the mean |
|---|---|---|---|---|
| 8 s | a machine loses power | 1.0 s | 3 s | 0.97 |
| 34 s | is frozen | 2.0 s | 4 s | 0.96 |
| 60 s | is cut off | 2.0 s | 4 s | 0.96 |
| 86 s | delays its packets by 50 ms | 2.0 s and 1.75 s, as its workers are evicted, 4 and 7 s later | **12 s** | 0.97 |
| 118 s | gets a disk of 20 operations a second | none | | |
| 127 s | all coordinators die, for 8 s | none | | |
| 142 s | a machine is destroyed | 2.4 s | 4 s | 0.96 |

Each return of a machine, and at 221 s the replacement's, cost one second with a p99 of 380 to 530 ms, and
no call was refused for it. The same faults [failed at first](many-machines.md#an-epochs-size-follows-the-step-up-to-a-point),
with a gap of 6.9 s.

The last column is `worker_work`: requests, runs and checks, counted, as placement weighs them. It leaves
aside the promoter's owner, which has about eight times the mean and so lifts it by 8%. The bound of 20% is met.
By processor time it would not be, before a fault or after: a hub's engine thread takes about three
times the mean, for passing frames on.

![Latency through the faults of the log and the store](../docs/benchmarks/charts/many-machines/storage-faults.svg)

A loss of power drops every write that was not synced. In brackets is an earlier run (2d9d48b).

| at | fault | gap | p99 back to normal after |
|---|---|---|---|
| 7 s | a Kafka machine loses power | 2.5 s (1.75) | 5 s (4) |
| 31 s | a Ceph machine, with a monitor, loses power | none (none) | |
| 49 s | a Kafka machine's disk is held to 200 operations a second, for 8 s | 0.5 s (1.75) | **12 s** (19) |
| 81 s | all 30 machines lose power within 4 s, and are started again 6 to 9 s later | 26 s (27) | 40 s (not by the end, 53 s later) |

The slow disk is a miss, because Kafka waits for a slow follower: calls took up to 10 s, and two million
got `retry`. After the last fault, Kafka took 14 s to serve again, and loading and replay 2.5 s.

**The embedded log and the store in a folder**, with the log on one machine, and eight workers and their
folder on another. The log's machine lost power at 6 s, the other at 19 s, and both with the gateways at
40 s. Each was started 2 to 4 s later, for gaps of 2.75, 3.75 and 6.9 s. All 24 million requests checked.
One machine has little to spare at this rate, so the backlog lasted beyond the end of the load.

![Latency through power cuts with the embedded log and a folder](../docs/benchmarks/charts/many-machines/embedded-log.svg)

### Large state

**301 GB**: 9.4 million fans with 32,000 bytes of random text each, which no compressor can shrink by more
than 18%. This ran before the others, on commit 513e039, with 51 machines:

- 90 workers on 15 machines of eight cores, and six alone on theirs. They took 3.7 to 4.1 GB each.
- A store replica on every machine, about 90% full, and twelve small ones besides.
  The store held 377 GB, three times over.
- Six load machines, six gateways and eleven Kafka brokers, of which one was down by the time of the sale.

Loading went at about 230 MB/s, and [stopped twice](many-machines.md#loading-300-gb-stopped-twice)
for bugs that have since been fixed. In the sale that followed, the p99 of a quarter-second was typically 230 ms.
At 42 s a machine with six workers and a replica lost power, and stayed down:

| | | target |
|---|---|---|
| gap in commits | **3.2 s** | 3 s |
| the new view comes, after | 0.8 s | |
| a new owner loads a partition, without its profiles | 0.2 s | |
| replay of 8 epochs | 0.8 s | |
| the partition's 294 MB of profiles arrive, meanwhile | 9.3 to 9.5 s | |
| p99 back to normal after | **20 s** | 10 s |
| calls that got `retry` | 3.5 million, of 22.5 | |

The workers were running again after 1.8 s, but commits then came in spurts for ten seconds. That is as
long as 64 new owners were fetching 19 GB through the same tunnels as the steps. This build also made
oversized epochs of a backlog, which cost as much in a run without profiles. We did not separate the
two causes, and did not repeat the run once the second was fixed.

![Latency with 301 GB of state](../docs/benchmarks/charts/many-machines/large-state.svg)

## Many machines, before standbys and the replicated log

The commit is 2560c7d, with 96 workers on 12 VMs, Kafka, and eight VMs of Ceph. A round trip took at least 2 ms, and the hosts took between 0.03 and 1.6 cores away from single VMs of workers.

### Without faults

| 250,000 calls a second, for five minutes | measured | target |
|---|--:|--:|
| p50 | 47 ms | |
| p99 | **120 ms** | 100 ms |
| p99 of the worst second | 184 ms | 250 ms |
| epochs with at most four steps | 100% | 95% |
| refused calls | 0 | 0 |

A step took 5 ms on average, and 20 ms at p99. On other hosts, two such runs of an earlier commit had a p99 of 148 and 275 ms. On quieter hosts, two runs of 25 s at
commit 5e8d8a1 had 45 and 58 ms.

The target for wrong evictions is at most one in 20 minutes. There were none, but we observed only nine minutes of this load. The later runs with
large state [did have some](../docs/benchmarks/large-state.md#96-workers).

`all-buy` with one promoter held 1,000,000 calls a second for 10 s, and nothing was refused. But its p99 was **523 ms**, where the target is 250 ms.
Each of its three steps took about 20 ms.

### A minute in which a machine fails

Each row is one run of 60 s at 250,000 calls a second, and the machine came back after 3 s, except in the first. A frozen machine's workers were stopped with a signal. The machine that lost power had the first worker.
*Before* is commit fe60618, and *with mirrors* adds [the change](mirrors.md) that keeps recent snapshots in other workers' memory. The last column is the most that a host took from one VM of workers.

| a machine | build | p50, ms | p99 (target 100) | worst second (target 250) | longest gap | cores taken |
|---|---|--:|--:|--:|--:|--:|
| is frozen | before | 51 | 93 | **322** | 265 | 1.0 |
| | before | 45 | 80 | **457** | 392 | 1.4 |
| | with mirrors | 39 | 74 | **389** | 322 | 0.5 |
| loses power | before | 54 | **266** | **741** | 490 | 0.2 |
| | with mirrors† | 49 | **163** | **627** | 419 | 0.8 |
| loses power, beside starved VMs | before | 89 | **300** | **676** | 572 | 4.9 |
| | with mirrors | 277 | **2,286** | **3,834** | 2,199 | 4.4 |

The first row had the new build with mirrors switched off. † This run lacked the shorter timeout for lost packets, and one step of its recovery took 226 ms.

Only the last run refused calls, 226,000 of them. Its starved VM stayed in the cluster, while the run above it evicted one of its two. In the fourth row, the longest gap was a stall with no fault. So these runs say more about the hosts than about the builds.

With mirrors and a failure every 16 s, the longest time without a commit in six failures was 0.28 s. With one every 10 s the store fell behind after the third, and pauses grew to **1.6 s**.

### A machine of workers fails

These runs were made before mirrors. We made three runs of 96 s at 250,000 calls a second. Each grew from 64 workers to 96, and then had the four faults below, 20 s apart. A fault was undone after 3 s, or
after 8 s for the delay. Each cell has one figure for each run. A star means that the machine held the first worker, which writes the cuts.

The *pause* is the time from the last epoch before the eviction to the first cut after it. The p99 counts as *normal* once it stays under 200 ms, or under 243 ms in the first run, whose hosts were the busiest.

| a machine | pause, s (target 0.4) | p99 of the worst 50 ms, s | normal after, s (target 3) | refused calls |
|---|---|---|---|---|
| is frozen | **0.67**\*, **0.50**, 0.32 | 0.84, 0.65, 0.40 | 0.9, 0.6, 0.3 | 0, **1,011**, 0 |
| is cut off | **0.69**, **0.58**\*, **0.53** | 0.85, 0.68, 0.67 | 0.8, 0.6, 0.6 | 0 |
| loses power | **0.80**\*, **0.55**, **0.45**\* | 1.00, 0.65, 0.56 | 0.9, 0.5, 0.5 | 0 |
| gets 50 ms of delay | evicted after 1.2, 1.2\*, 1.1 (target 2) | 1.10, 0.70, 0.75 | 2.0, 1.6, 1.6 | 0 |

The pause missed its target in eight trials of nine. Detecting the fault and logging the new view took 0.12 to 0.29 s. [Loading the lost partitions](shared-reads.md) took 0.13 to 0.55 s,
and the first epoch with its cut took 0.06 to 0.19 s. The first run also refused four calls at other times.

Growing from 64 workers to 96 refused nothing. The slowest calls meanwhile took 179, 219 and **317 ms**. The target is a p99 of 250 ms in every second, which the third run probably missed.

Returning workers became members 1.6 to 1.8 s after the last of them had loaded its partitions. But they wait for each other, and loading took from 1 s to over 16 s on this small store.
So in the first run one worker waited for **23 s** after it had loaded, where the target is 5 s.

## Many machines, before outputs were attached to cuts

The commit was on an experimental branch that added tracing, and has been lost. The workers were in three zones. Traffic went through tunnels that use the VMs' own cores, and a round trip took at least 1.1 ms and typically 3 to 5.
The hosts had other tenants, and took up to 2.3 cores away from single VMs of workers, and 3.8 in the run that collapsed.
**That noise has a large effect on every figure**, because each step of an epoch waits for the slowest machine.

### Without faults

Each figure is one run, of 20 s at 250,000 calls a second or of 8 s at 200. The builds took turns on the same VMs, each time with an empty cluster. Times are in ms, and [the stages](../docs/operations/latency.md) are means.

| 250,000 calls a second | p50 | p99 (target 50) | `cut_append` | all steps |
|---|---|---|---|---|
| on the replicated log | **14,696**, 150, 145 | **47,841, 243, 289** | 444, 70, 60 | 88, 39, 46 |
| on Kafka | 276 | **627** | 171 | 64 |
| cd38d0cb on Kafka | 120, 94, 83 | **254, 375, 158** | 66, 54, 16 | 26, 26, 34 |
| on the replicated log, with `--no-standbys` | 94 | **174** | 33 | 31 |
| on the replicated log, with one worker on each VM | 72 | **155** | 30 | 18 |

| 200 calls a second, with `--seats 2k` | p50 | p99 | `cut_append` | all steps |
|---|---|---|---|---|
| on the replicated log | 70, 46, 46 | 156, 122, 112 | 19, 18, 13 | 33, 14, 19 |
| on Kafka | 66 | 152 | 26 | 24 |
| cd38d0cb on Kafka | 67, 43, 67 | 153, 92, 115 | 44, 17, 26 | 13, 14, 23 |

**The first run on the replicated log collapsed**: 4.6 million of its 5 million calls got `retry` at least once. No other run refused a call.
Under load, this build is no quicker here than cd38d0cb, and on Kafka it is slower. The hosts were quieter in the last two rows, so those overstate their gains.

The replicated log took 5.6 to 6.3 µs of CPU time for a call, and Kafka 10 to 16. Its leader sent 115 to 133 MB/s, so give that machine's network room for several times as much.
[The journal](separate-machines.md#where-the-time-goes) says where the time goes.

### A minute in which a machine fails

Each row is one run of 60 s at 250,000 calls a second on the replicated log. The fault came after about 20 s. Times are in ms.

| fault | p50 | p99 (target 100) | worst second | longest gap (target 250) | refused calls |
|---|--:|--:|--:|--:|--:|
| A machine of workers, not the first, loses power for 3 s. | 101 | **219** | 401 | **267** | 0 |
| The log's leader is frozen for 3 s. | 97 | **626** | 844 | **616** | 0 |
| A machine's workers are stopped for 12 ms in every 18, until the end. | 113 | **358** | 614 | **311** | 2 |

The slow machine's workers left after 1.2 to 5.1 s, and the p50 was then as before. That run's worst seconds came 25 s later, when a host slowed another VM.

## Many machines, before standbys were loaded first

Each row is one run at 250,000 calls a second on the second set of [these VMs](#two-sets-of-vms). Times are in ms.

| event | run, s | p50 | p99 (target 100) | longest gap | refused calls |
|---|--:|--:|--:|--:|--:|
| A machine of workers loses power for 3 s. Later the log's leader is frozen for 3 s. | 60 | 162 | **1,157** | **1,100** | 1 |
| The cluster grows from 64 workers to 96, which takes about 4 s. | 25 | 123 | **305** | 211 | 0 |
| A zone is cut off for 21 s: a third of the workers and of the store, and one replica of the log. | 30 | 16,957 | **33,341** | **27,202** | **4.5 million** |

In the first run, the worst half second had a p99 of 897 ms at the power cut. It had 1,728 at the freeze, which came together with the relief of a slow machine. On the first set, those two faults had 675 and 446.

**A lost zone stopped commits until it was back.** Its workers were evicted within a second. But slow machines had just been relieved and had returned, so some [standbys](../docs/operations/standbys.md) were probably still loading, and the bundled Ceph was slow to carry on without that zone. Planned moves [now load their standbys first](standbys-first.md), which has not been measured here.
We have not measured a zone's loss in a settled cluster, or with S3.

## Many machines, before relief weighed its cost

### The sale with 274 GB

Twenty minutes have 105M calls. Each minute has a peak of 250,000 a second for 10 s, which sells about one show of 1.4M seats, and 55,000 a second otherwise. The fans had 274 GB of profiles.
96 workers ran on 12 VMs of eight cores, in three zones. The log and the gateways had three VMs of four cores each, and Ceph kept three copies on 75 of one or two. They were as noisy as those below.

This is one run of commit 88f30bd5, with slightly newer coordinators. [The journal](whole-sale.md) has the commands, every minute, the causes and the test's limits.

| | measured | target |
|---|--:|--:|
| wrong answers, in 180M requests with the set-up | 0 | 0 |
| p50 | 85 ms | |
| p99 | **492 ms** | 50 ms |
| p99 of each minute | **144 to 803 ms** | 100 ms |

Each fault came during a peak. Pauses count whole intervals of 50 ms, and the longest of the run was 497 ms.

| fault | pause, ms | its target | p99 of that minute, ms | refused calls |
|---|--:|--:|--:|--:|
| A machine of workers loses two thirds of its time for 40 s. | 400 | | **659** | 0 |
| A machine of workers loses power for 10 s. | **400** | 250 | **410** | 0 |
| The log's leader is frozen for 10 s. | 50 | 250 | **238** | 0 |
| A zone is cut off for 30 s, with the log's leader, a gateway and a third of the store. | 450 | 1,000 | **418** | **187** |

Up to a third of the workers were [relieved](../docs/operations/troubleshooting.md#a-machine-is-slow) at any time, because their hosts were busy. That left no room for the slow machine, whose last workers left after **9.6 s**, where the target is 3.

**Loading the profiles needed manual help** on that build, because it overloaded the store. Commit 46465007 loaded 33 GB at 250 MB/s without help, through an outage of the store of 40 s. Those profiles compress well in the log, and random text is slower.
That commit then had a p50 of 84 ms and a p99 of **218** in one minute at 250,000 calls a second.

### Two sets of VMs

The runs below used these VMs, unless it names others.

| role | VMs | cores each |
|---|--:|--:|
| workers, eight on each VM | 12 | 8 |
| the log | 3 | 4 |
| Ceph | 6 | 3 |
| gateways, each with a coordinator | 3 | 4 |
| load generator | 1 | 8 |

The workers and the store were in three zones. Traffic went through tunnels that use the VMs' own cores, and a round trip typically took 3 to 5 ms.
The hosts had other tenants, and took up to 3.8 cores away from single VMs of workers. **That noise changes every figure by a factor of two**, because each step of an epoch waits for the slowest machine.

We used two sets of such VMs. The first ran commit 2bfd5135. The second ran 0a79f80b with the changes of b8944042, and had busier hosts.

### Short runs in turns

Each figure is one run of 12 s at 250,000 calls a second. The builds took turns on the same VMs, each time with an empty cluster. Times are in ms, and [the stages](../docs/operations/latency.md) are means.

| | p50 | p99 (target 50) | `cut_append` | all steps |
|---|---|---|---|---|
| first set, on the replicated log | 86, 58, 123, 74 | **175, 104, 317, 132** | 34, 19, 38, 26 | 28, 19, 54, 25 |
| cd38d0cb on Kafka | 98, 194, 2,216 | **173, 464, 6,734** | 49, 25, 190 | 23, 102, 94 |
| on the replicated log, with one worker on each VM | 57 | **259** | 18 | 26 |
| second set, on the replicated log | 136, 117, 135 | **266, 265, 315** | 38, 48, 45 | 41, 37, 53 |
| cd38d0cb on Kafka | 147, 113 | **580, 215** | 47, 43 | 56, 35 |

The two builds are within the noise of each other on the second set. The third run of cd38d0cb had a nearly full store, and is the only one that refused calls. On the second set, one more run of each build never began, apparently because the store had stalled.
`--spin`, a shard for each machine and other TCP settings gained nothing that showed. [The journal](commit-path.md) has those runs, and says where the time goes.

**Offered 1,000,000 calls a second** for 6 s, the first set answered about 630,000 a second. The p50 was 684 ms, the p99 **3,213**, and 826,000 calls got `retry` first.

**Growing from 64 workers to 96** took about 4 s on the second set. That run of 25 s had a p50 of 123 ms, a p99 of **305** and a longest gap of 211, and refused nothing.

### A Kafka node fails

We harmed each node in turn, at 250,000 calls a second, on a build from before outputs were recorded in the log. The *gap* is the longest time without a commit, rounded down to 50 ms, and its target is 1 s.
Our test Kafka has a [watchdog](lookouts.md) that stops a failing node early. Your own Kafka will behave like the last two columns, unless you add something similar.

| a Kafka machine | gap with the watchdog, s | normal after, s | gap without it, s | normal after, s |
|---|---|---|---|---|
| is frozen | 0.5, 0.45, 0.9 | 2.3, 0.8, 1.7 | **1.0, 1.1, 2.6** | 1.4, 2.0, 3.4 |
| is killed | 0.3, 0.9 | 0.5, 1.8 | 0.8, **2.75** | 1.2, 5.9 |
| loses power | 0.7, 0.75 | 2.8, 1.2 | **1.95, 2.2** | 2.8, 2.8 |
| has its disk limited to 200 operations a second, for 8 s | 1.55, 0.65, 0.5 | **12.7, 5.9, 4.1** | 3.45 | **only when the disk is** |

No call was refused in the first three rows. For a slow disk the target is a normal p99 within 3 s, and it is missed. With the watchdog, calls took up to 6 s, and 650,000 to 820,000 got `retry` each time.
Those three trials include [one later fix](shared-reads.md#found-on-the-way) to the watchdog. Without it, calls took 9 s and 1.9 million got `retry`.

## Many machines, at commits c8049fcc and 5f24c6cf

The figures are those of c8049fcc unless another commit is named.

### The sale, beside the limit

Each run is 30 s at 250,000 calls a second on 96 workers, with only the 9.8M entities that it touches and no profiles. The builds took turns on the same VMs, each time with an empty cluster.
[The limit](../docs/benchmarks/where-the-time-goes.md#the-limit) is the lowest that was measured around each run. The target for the p99 is 50 ms, or twice the limit where that is more.

| p50 / p99, ms | b852ea0f | its limit | 5f24c6cf | its limit | its handovers |
|---|--:|--:|--:|--:|--:|
| first turn | 169 / **540** | 5.3 / 27 | 41 / **287** | 6.3 / 24 | 1 |
| second | 243 / **687** | 6.9 / 32 | 50 / **402** | 7.1 / 33 | 2 |
| third | 237 / **1,629** | 11 / 39 | 53 / **148** | 9.6 / 39 | 0 |

The median run is 4.7 times quicker than b852ea0f's at p50, and 2.4 times at p99. **It misses the target:** its p99 is 4 to 12 times its limit.
In all three, 32 workers on four machines were the owners. In two, most of the slowest calls came in the first two seconds, before a noisy owner had been replaced.

Commit 5f24c6cf also ran once in each of these cases. Machines were cut off for 15 s, in runs of 60 s.

| | p50 / p99, ms | its limit | |
|---|--:|--:|---|
| A fourth run, in which the owners widened to nine machines at once | 58 / **210** | 6.2 / 29 | |
| All 96 workers are owners, since the coordinators were stopped | 132 / **1,161** | 8.6 / 40 | |
| One of nine owners' machines is cut off | 63 / **315** | 6.3 / 43 | Commits paused for **454 ms**. |
| A zone is cut off, with the log's leader and two of four owners | 54 / **1,907** | 6.0 / 58 | Commits paused **three times, for 0.9 to 1.3 s** each. |
| 1,000,000 calls a second for 12 s, from two machines | 466 / **4,604** | 14 / 68 | It answered 810,000 a second, and **refused 3.9M of 12M at first**. |

Every run passed its check. [The journal](where-the-time-goes.md#with-three-steps-and-a-leader-that-moves) shows where the time went.

### Against cd38d0cb

Each figure is one minute at 250,000 calls a second, without profiles. The builds took turns on the same VMs, each time with an empty cluster. Times are in ms.

| | p50 | p99 (target 50) |
|---|---|---|
| cd38d0cb on Kafka | 82, 70, 66 | **196, 197, 346** |
| c8049fcc | 65, 80, 81 | **121, 275, 178** |
| c8049fcc, with one worker on each VM | 50, 49, 40 | **129, 134, 107** |

**The goal of a third of cd38d0cb's p99 is missed:** the two builds are within the noise of each other. A call waits for a chain of network crossings, while the workers' machines use a third of their cores.
Twelve workers instead of 96 cut the p50 by over a third.

In the next runs, a machine of workers loses power for 10 s.

| | p99 (target 100) | pause (target 250) | refused calls |
|---|---|---|---|
| cd38d0cb on Kafka | **250, 612, 299** | 213, **870, 602** | 0, 0, 0 |
| c8049fcc | **221, 213, 11,469** | **487, 564, 1,133** | 0, 0, **2.7M** |

The third run met [a bug](whole-sale.md#a-machine-that-dies-in-parts) that commit a433ae37 fixes. With the fix, two runs of 40 s in which a machine's workers died in that way had a p99 of **137 and 166 ms**, and refused nothing.

### The peak, and growing

**Offered 1,000,000 calls a second** for 10 s, the cluster answered 975,000 a second. The p50 was 242 ms and the p99 **436**, where the target is 100. 84,000 calls got `retry` first. That is one run.

**Growing from 64 workers to 96** at 250,000 calls a second took 7 s on a fresh store, and that minute had a p99 of **252 ms**. In another run, the new workers' reads overloaded the six machines of Ceph, and **they had not joined after 70 s**. That minute had a p99 of **256 ms**, and one refused call.

### Two whole sales

Twenty minutes have 105M calls. Each minute has a peak of 250,000 a second for 10 s, which sells about one show of 1.4M seats, and 55,000 a second otherwise. [The journal](whole-sale.md#how-to-repeat-it) has the commands.

The fans' 300 GB of profiles loaded in 16 minutes, with no help and no eviction. They compress well in the log, and random text is slower. Nothing read or rewrote them during the sale.

We ran the sale twice on that cluster, with commit c8049fcc. **Both times, commits stopped for over 30 s while Ceph was in trouble, and we repaired Ceph by hand.**
In sale A, it lost two machines for good beside the zone that we cut off. In sale B, a host took half the CPU time of a machine with part of the bucket's index. [Late checkpoints stop input](../docs/guide/guarantees-reference.md#when-the-store-is-down).

| | sale A | sale B | target |
|---|--:|--:|--:|
| p50 | 73 ms | 79 ms | |
| p99 | **73 s** | **34 s** | 50 ms |
| minutes in which the store stopped commits | 16 to 20 | 11 to 13 | |
| their p99 | **16 to 78 s** | **4 to 49 s** | 100 ms |
| p99 of the other minutes | 97 to **549 ms** | **129 to 2,114 ms** | 100 ms |
| the median of those | **119 ms** | **159 ms** | 100 ms |
| calls that got `retry` first | **14.4M** | **7.6M** | 0 |
| new views | 29 | 36 | |
| replies that differ from the model, of 180M | **68** | 0 | 0 |

Those 68 are balances that were read after the sale. By mistake, we had started another run that deposits into the same wallets. We [traced 51 of them to that](whole-sale.md#the-failed-check), and could not trace the other 17.

Each fault came during a peak. Pauses count whole intervals of 50 ms. Each cell gives sale A, and then sale B.

| fault | pause, ms | its target | p99 of that minute, ms | refused calls |
|---|--:|--:|--:|--:|
| A machine of workers loses two thirds of its time for 40 s. | 150, 150 | | **211, 242** | 0, 0 |
| Another goes silent and loses power, for 10 s. | **550, 600** | 250 | **532, 606** | 0, 0 |
| The log's leader is frozen for 10 s. In sale B, the store had just stalled. | 100, **400** | 250 | **251, 16,384** | 0, unknown |
| A zone is cut off for 30 s, with the log's leader, a gateway and a third of the store. | **62,650**, 400 | 1,000 | **78,119, 2,114** | **6.9M, 473,000** |

The slow machine's workers were all out after 1.8 and 1.7 s, where the target is 3. From 3 s on, the median interval had a p50 of 63 and 66 ms, and a p99 of 80 and 84, which is as usual.

## Commit 2660dcc3

These ran on other VMs than the later ones, with quieter hosts.

### Its short sale

Each run is 30 s at 250,000 calls a second on 96 workers, with only the 9.8M entities that it touches and no profiles. The builds took turns on the same VMs, each time with an empty cluster.
[The limit](../docs/benchmarks/where-the-time-goes.md#the-limit) is the lowest that was measured around each run. The target for the p99 is 50 ms, or twice the limit where that is more.

| p50 / p99, ms | b852ea0f | its limit | 2660dcc3 | its limit | its target | its handovers |
|---|--:|--:|--:|--:|--:|--:|
| first turn | 117 / **518** | 5.8 / 17 | 34 / **69** | 6.1 / 23 | 50 | 1 |
| second | 121 / **439** | 6.0 / 33 | 30 / **94** | 5.3 / 33 | 66 | 1 |
| third | 86 / **292** | 5.9 / 45 | 35 / **95** | 5.6 / 43 | 86 | 1 |

The median run is 3.4 times quicker than b852ea0f's at p50, and 4.7 times at p99. **It misses the target:** its p99 is 2.2 to 3.0 times its limit.
The owners were 32 workers on four machines, except in the third run's first half second. In the last two runs, the slowest calls came in the half second around the handover.

**Other VMs give other figures.** On three other sets, thirteen runs of builds from the same day had a p99 of 64 to 271 ms. [The journal](where-the-time-goes.md#with-the-changes-for-episodes-and-for-a-million-calls) has every run, and shows where the time went.

### Higher rates, and changes of size

Each of these ran once, with the same small state.

| | p50 / p99, ms | |
|---|--:|---|
| 1,000,000 calls a second for 12 s, where the limit was 7.7 / 49 | 696 / **5,177** | It answered 775,000 a second, and **refused 5.2M of 12M at first**. 288,000 lost their connection. |
| Shrinking to 48 workers and growing back, in a minute at 250,000 a second | 86 / **4,186** | Shrinking took 3.3 s, and growing 13. Growing **refused 1.0M calls**. |

The second row is from a build before [copies from peers](copies-from-peers.md) were paced, which is meant to end those refusals. It has not been repeated on these machines.

### Its whole sale

The target is twenty minutes with 300 GB and five faults, in which 1% of the calls read or rewrite a profile. Each minute has a peak of 250,000 calls a second for 10 s, and 55,000 a second otherwise.
**The cluster failed this test.** [The journal](whole-sale.md#with-teams-and-profiles-in-use) has the commands, and the causes that we know.

The fans' 300 GB of profiles loaded in 19 minutes, with no help and no eviction. They compress well in the log, and random text is slower.

**With the calls to profiles, we stopped the sale after four minutes.** A profile that was not in memory took 8 to 50 s to fetch, and most reads were refused. So were most purchases of each peak, whose p99 reached 11 to 13 s. That run's replies were not checked.

We then ran thirteen minutes without those calls, on the same cluster and with nobody's help. The hosts were noisy, and the limit before the run was 13 / 99 ms. That makes the targets for the p99 198 ms, and 396 in a minute with a fault.

| | |
|---|--:|
| p50 | 97 ms |
| p99 | **13 s** |
| calls that got `retry` first, of 68M | **6.1M** |
| calls of the sale without a final reply | 0 |
| replies that differ from the model, of 120M | 0 |
| closing reads that were answered, of 521,000 | **about 7,000** |

The closing reads fetch profiles too, so we ended them after 90 s. The check therefore failed, and the final state was hardly compared with the model.

| minute | fault, during its peak | p99, ms | longest pause | refused |
|--:|---|--:|--:|--:|
| 1 | | **330** | 150 | **1** |
| 2 | An owner's machine loses two thirds of its time for 40 s. | 227 | 100 | **5** |
| 3 | | **1,450** | 350 | 0 |
| 4 | Another goes silent and loses power, for 10 s. Its two teammates are noisy, and it never rejoins. | **16,712** | **900** | **1.1M** |
| 5 | | **311** | 350 | **4** |
| 6 | Four of the store's machines are slow, for two minutes. | 311 | 500 | **8** |
| 7 | The same. | **6,390** | 800 | **1.0M** |
| 8 | | **385** | 200 | **10,685** |
| 9 | The log's leader is frozen for 10 s. | **510** | **500** | 0 |
| 10 | | 198 | 150 | 0 |
| 11 | A zone is cut off for 30 s, with the log's leader and an owner. Its workers never rejoin. | **2,523** | **2,150** | **15** |
| 12 | The last machine of a team stalls by itself, and is evicted. | **23,462** | **16,850** | **2.4M** |
| 13 | Only 48 workers are left. | **3,883** | 850 | **1.6M** |
