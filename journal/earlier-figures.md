# Earlier figures

These are the two pages of benchmarks on one machine as they stood at commit 5e8d8a1, with the figures of many older commits.
They are kept as a record, and [the last two sections](#replaced-at-commit-3824b8e6) have figures that were replaced later. [The current figures](../docs/benchmarks/one-machine.md) are in the documentation.

## Benchmarks

One virtual machine with 32 cores and one disk runs everything: three Kafka nodes, three Ceph replicas,
8 workers unless it says 16, two gateways and the load generator. There are 1,024 partitions, checkpoints
are on, calls use the public API, and every timed run passed [the checker](../docs/benchmarks/load-tests.md). Latency is that of
committed calls, from when each was due.

Unless another is named, the commit is 9d3066f, which passed [the independent check](promise-check.md), on
an AMD EPYC that ran nothing else. Older figures are from machine A, another EPYC, or machine B, an Intel Xeon. All their hosts had
other tenants. The workloads took turns for three rounds. **Before those, [a busy host](#on-a-busy-host) gave much worse figures.**

Our rule is three runs of 60 s with the worst reported, and each table says where it falls short of that.

### Missed targets

| target | figure | bottleneck |
|---|---|---|
| the sale within 100 ms, in every run | eight runs of ten; the others gave **102 and 156 ms** | [a busy host](#on-a-busy-host): each step waits for the worker that lost its processor |
| every other target for p99, on such a host | **missed** by all but `best-available` and single calls, in one round | probably the same |
| `transfer`, Zipf 0.99: 250,000 within 100 ms | **116**, 83 and 87 ms in [a new cluster's first 5 s](#a-sale-opens-and-a-worker-freezes) | a cold Kafka; on a busy host the serial lane, which is near its capacity |
| `all-buy`, one promoter: toward 1,000,000 | **400,000** within 100 ms; at 500,000 each second's p99 is 67 to 126 ms; **450,000 to 620,000** in overload | [no longer the promoter](groups.md), but [40 µs of CPU a call](cpu-per-call.md) in all processes together |
| half of cb628a7's CPU time for a call of the sale | [**0.79**](#cpu-time-of-a-call) | a flat profile: the engine 11 µs, snapshots 4.5, and waking threads |
| a read in 0.6 of the p50 of a call on cb628a7 | [**0.71**, and **0.94** at light load](#reads) | the cut that releases it also waits for the append of its epoch's calls |
| a pause of 250 ms when a worker freezes | 238, 240 and **251 ms** | [finding it, and loading its partitions](#a-worker-that-freezes-or-is-slow) |
| compaction adds at most 10% to p99 | [**30%**](earlier-figures-at-scale.md#what-snapshots-do-to-latency), at an older commit | the one disk |
| a worker takes 1.5 times its live state | [**1.57 times, and 300 MB**](earlier-figures-at-scale.md#memory), at an older commit | buffers and the allocator |
| the sale on 96 workers for five minutes, and in 0.6 of cb628a7's time | [**120 ms**, and at an older commit **0.7 to 0.9**](earlier-figures-at-scale.md#without-faults) | four steps that each wait for the slowest machine, and the log |
| with 301 GB, a lost machine costs 3 s, and p99 is normal in 10 s | [**3.2 s and 20 s**](earlier-figures-at-scale.md#large-state), at an older commit | fetching 19 GB beside the steps, or oversized epochs, since fixed |
| a pause of 400 ms when a machine of the 96 workers fails | [**320 to 800 ms**](earlier-figures-at-scale.md#a-machine-of-workers-fails) | finding it, and the store's answers to a few hundred requests |
| no second over 250 ms while growing to 96 workers | [179, 219 and **317 ms**](earlier-figures-at-scale.md#a-machine-of-workers-fails), in the worst 50 ms | the redo, and new processes' first epoch |
| a worker that has loaded is a member within 5 s | [under 2 s after the last of its group, but once **23 s**](earlier-figures-at-scale.md#a-machine-of-workers-fails) | the others' loads, on a store short of requests |
| p99 normal within 3 s when a Kafka machine's disk is slow | [**4 to 13 s**, with refusals](earlier-figures-at-scale.md#a-kafka-node-fails) | moving its partitions, and its controller, to the others |
| no pause when a store replica freezes | [**200 ms**](../docs/benchmarks/failures.md) in one trial of three, at an older commit | not profiled |

### A sale opens, and a worker freezes

Commit cd2e0c5 in turns with cb628a7, on a VM that had just booted and ran nothing else. All 9M fans are funded, and the cluster idles until 28 s after its start.
Then the sale runs at 250,000 calls a second for 60 s, and the first worker is frozen from 30 to 40 s. The transfers have Zipf 0.99 and tight funds,
and run at that rate for 5 s on a cluster that is a second old. No call was refused.

| three runs, in ms | cb628a7 | cd2e0c5 | target |
|---|---|---|---|
| the sale's p99 over the minute | 864, 758, 839 | 55, 54, 68 | 100 |
| its longest gap between commits | 1,077, 967, 1,079 | 240, 238, **251** | 250 |
| its first second's p99 | 65, 57, 44 | 58, 39, 55 | 100 |
| the worst second's p99 before the freeze | 101, 66, 297 | 67, 67, 84 | 100 |
| the transfers' first second | 449, 88, 138 | **129**, 96, 99 | 100 |

`cargo xtask figures opening sale-with-first-frozen` measures the same things in separate runs. [The journal](opening.md) says why a new cluster was slow.

### Bounded epochs, in turns with cb628a7

Commit 8f66b26. Three rounds, each of 8 s for every load on one cluster. Each cell has the three p99s, in ms.

| load | cb628a7 | 8f66b26 | median p50, old and new |
|---|---|---|---|
| `sale`, 250,000 | 60, 56, 56 | 58, 55, 50 | 35, 29 |
| `all-buy`, 300,000 | 113, 65, 58 | 102, 49, 54 | 38, 30 |
| `floor`, 100,000 | 80, 46, 48 | 40, 40, 39 | 28, 21 |
| `best-available`, 30,000 | 68, 40, 39 | 41, 43, **129** | 24, 22 |
| `transfer`, Zipf 0.99, tight funds, 250,000 | 69, 51, 46 | 48, 48, 45 | 31, 27 |
| `mixed`, 20,000 | 66, 41, 40 | 38, 30, 34 | 25, 18 |
| `sale`, 200 | 41, 29, 32 | 23, 23, **69** | 17, 10 |

The host was busy during cb628a7's first round. We do not know what caused the two figures in bold.

### CPU time of a call

Commit 556f0d0, in turns with cb628a7: the sale at 250,000 a second for 12 s, on fresh clusters. CPU times are from `/proc`, in µs a call.

| | cb628a7 | 556f0d0 |
|---|---|---|
| workers | 26.3, 26.1, 26.0 | 20.8, 21.1, 20.1 |
| gateways | 4.6, 4.6, 4.7 | 5.1, 5.1, 5.0 |
| Kafka | 18.1, 18.8, 15.8 | 15.6, 17.8, 17.1 |
| p99, ms | 87, 80, 60 | 58, 67, 59 |

Offered 800,000 `all-buy` calls a second for 7 s, 16 workers committed 450,000, 512,000 and 621,000 a second with one promoter, and
517,000, 367,000 and 592,000 with 1,000. The host was busy in the first two rounds.

### The sale at 250,000 calls a second

#### In alternation

    cargo xtask compare commit 5f1856b --no-search --seconds 60 --workload sale@700,250k

We took turns with [the baseline](baseline.md), 5f1856b. Each run took 60 s, and had a fresh cluster, 9M fans
and one promoter. Of our calls 60% commit. None was refused.

| round | | calls a second | p50 | p99 | p99.9 | worst second's p99 |
|---|---|--:|--:|--:|--:|--:|
| 1 | baseline | 700 | 24 ms | 49 ms | 67 ms | 76 ms |
| | Epochwright | 250,000 | 26 ms | 46 ms | 60 ms | 66 ms |
| 2, our worst | baseline | 700 | 21 ms | 43 ms | 54 ms | 59 ms |
| | Epochwright | 250,000 | 26 ms | **58 ms** | 89 ms | 114 ms |
| 3 | baseline | 700 | 19 ms | 37 ms | 55 ms | 67 ms |
| | Epochwright | 250,000 | 20 ms | 38 ms | 58 ms | 68 ms |
| target | | 250,000 | | 100 ms, aiming for 50 | 250 ms | 250 ms |

That is 357 times the baseline's rate, at about its p99. Six more runs, [in turns with an earlier commit](noise.md),
gave **156**, 78, 45, 44, 37 and 41 ms.

A busy disk matters too. A run of 01c6570 during which another program wrote 500 MB to the disk gave 123 ms.
Each reply waits for two Kafka appends, and the one disk's queue is [always full](appends.md) of three
replicas' flushes.

#### With a worker killed

    cargo xtask figures --rounds 3 sale-with-kill

Each of those rounds also had the same sale with a worker killed after 30 s, which `up` started again by itself.
The minute so includes its death, its return and its taking its partitions back. None was refused.

| round | without commits | p50 | p99 | p99.9 | slowest call | seconds with a p99 over 100 ms |
|---|--:|--:|--:|--:|--:|---|
| 1, the worst | 185 ms | 28 ms | **81 ms** | 218 ms | 305 ms | three: 243, 117 and 124 ms |
| 2 | 155 ms | 25 ms | 54 ms | 158 ms | 249 ms | one: 185 ms |
| 3 | 162 ms | 21 ms | 42 ms | 178 ms | 270 ms | one: 201 ms |

Before [trails](trails.md), one such run on a busy host paused for 0.5 s and had a p99 of 726 ms. The pause is
now mostly loading, so it grows with the state. A worker that freezes, or whose machine vanishes, is
[noticed about a tenth of a second later](#a-worker-that-freezes-or-is-slow).

### Other workloads

    cargo xtask figures --rounds 3 --up "--replicated --workers 16" all-buy@400k many-promoters@500k
    cargo xtask figures --rounds 3 floor@100k best-available@30k transfer@250k single-http1@100k

Runs of 60 s on fresh clusters, with nothing refused. The second row was run only once.

| workload | calls a second | p50, ms | p99, ms | worst second's p99, ms | steps an epoch |
|---|--:|--:|--:|--:|--:|
| `all-buy`, one promoter, 16 workers | 400,000 | 43, 40, 39 | 98, 86, 75 | 135, 127, 100 | 4.0 |
| `all-buy`, 1,000 promoters, 16 workers | 500,000 | 47 | 108 | 162 | 4.0 |
| `floor` | 100,000 | 22, 17, 23 | 37, 28, 38 | 49, 48, 54 | 4.0 |
| `best-available` | 30,000 | 21, 16, 19 | 31, 24, 31 | 39, 36, 40 | 8.2 |
| `transfer`, Zipf 0.99, tight funds | 250,000 | 24, 20, 27 | **108**, 44, **307** | 191, 93, 430 | 6.5 |
| `all-buy` in single calls, HTTP/1.1 | 100,000 | 23, 19, 26 | 46, 34, 47 | 108, 45, 88 | 4.0 |

One promoter so held 400,000, and 1,000 promoters did not hold 500,000, which meets the target of 80%. Neither has any slack:
b1fe1d2 gave 74, 79 and 145 ms with one promoter on machine B. `transfer` is slow in
[a new cluster's first two seconds](noise.md#transfers-on-a-new-cluster).

The older commit a9fedf3 took turns with the baseline on all of these, for three rounds on machine A. Our runs took 60 s,
and the last four rows shared a cluster. The baseline's took only 8 s, at about its highest rates, all on one cluster of
8 workers. Nothing was refused. The host was busiest in the third round.

| workload | calls a second | p99 of each run, ms | the baseline's rate | its p99s |
|---|--:|---|--:|---|
| `all-buy`, one promoter, 16 workers | 400,000 | 136, 130, 195 | 900 | 91, 66, 86 |
| `all-buy`, 1,000 promoters, 16 workers | 500,000 | 125, 187, 145 | 90,000 | 222, 140, 150 |
| `floor` | 100,000 | 39, 41, 43 | 120 | 26, 129, 30 |
| `best-available` | 30,000 | 35, 37, 37 | 800 | 50, 44, 60 |
| `transfer`, Zipf 0.99, tight funds | 250,000 | 46, 51, 70 | 900 | 41, 38, 41 |
| `all-buy` in single calls, HTTP/1.1 | 100,000 | 72, 69, 165 | 60,000, with 1,000 promoters | 203, 244, 205 |

#### Latency against load

    cargo xtask figures --one-cluster --seconds 8 --chart load.svg sale@50k,150k,250k,350k,450k

![p99 against load](../docs/benchmarks/charts/load.svg)

The older commit 01c6570, with one run of 8 or 10 s for each point, with each line's runs on one cluster. A compiler ran for 20 s during
`all-buy` on 16 workers. Such short runs only suggest the highest rates:

| workload | highest rate tried that held 100 ms | its p99 | steps an epoch | next rate tried |
|---|--:|--:|--:|---|
| `sale` | 350,000 | 57 ms | 5.9 | 112 ms at 450,000 |
| `all-buy`, 8 workers | 200,000 | 44 ms | 4.0 | 153 ms at 300,000 |
| `all-buy`, 16 workers | 200,000 | 58 ms | 4.0 | 106 ms at 300,000, and 121 at 400,000 |
| `transfer`, Zipf 0.99, tight funds | 450,000, though 350,000 gave 136 ms | 64 ms | 7.4 | |
| `floor` | 200,000 | 49 ms | 4.0 | |
| `best-available` | 100,000 | 49 ms | 9.0 | 155 ms at 150,000 |

In every one, 0.000% of transactions took over two epochs. At 50,000 transfers a second, on a new cluster, 69 calls
had to be sent again, probably for a reason that is [since fixed](floods.md#refusals-just-after-a-start).

### Reads

    cargo xtask figures --rounds 3 reads

Reads of seats beside the sale, at 4b3179e, on a quiet machine with 8 workers, Kafka and Ceph. Three rounds in turns with cb628a7, of only
15 s for the first row (8 s for cb628a7) and 4 s for the second. Every reply was checked, and none was `retry`. Times are in ms.

| calls and reads a second | reads' p50 | their p99 | calls' p50 | their p99 | p50 of calls alone on cb628a7 | ratio of the medians |
|---|---|---|---|---|---|--:|
| 100,000 and 500,000 | 22, 20, 21 | 47, 38, 42 | 27, 25, 26 | 55, 44, 48 | 29, 29, 27 | **0.71** |
| 200 and 200 | 14, 13, 14 | 28, 25, 27 | 15, 14, 16 | 31, 27, 29 | 15, 17, 13 | **0.94** |

Without reads, the sale at 100,000 had a p50 of 25, 26 and 26. On a crowded machine, the reads' p99 in the first row was 47 and 51.

### Against PostgreSQL

    cargo xtask compare postgres --up "--replicated --workers 16" --promoters 1 --clients 1,8 --rate 400k --no-search

`all-buy` with one promoter and 1M fans, three rounds in alternation, **10 s each**. PostgreSQL is one node with fsync
on, in a closed loop, at the better of 1 and 8 connections. A new cluster's first second is slow, which weighs more
in so short a run.

| purchases a second, and p99 | round 1 | round 2 | round 3 |
|---|--:|--:|--:|
| PostgreSQL, serializable | 2,156, 0.8 ms | 2,154, 0.8 ms | 2,897, 0.6 ms |
| PostgreSQL, row locks | 2,536, 0.6 ms | 2,301, 0.7 ms | 2,695, 14 ms |
| Epochwright | 400,000, 150 ms | 400,000, **157 ms** | 400,000, 88 ms |
| times the better PostgreSQL | 158 | 174 | **138** |

PostgreSQL answers much sooner. On machine B it did 2,907 to 3,283 a second, and the ratio was 122 to 136. With 1,000 promoters, in
one older run of 5 s, it did 26,148 with row locks and 14,911 serializable.

### Bad neighbours, overload and light load

With [the present controller](overload.md), at commit 92b2726, in one run each:

| the sale, offered a second for 5 s | served a second | p99 of the first second, ms | of the worst other | 2 s after the overload |
|---|--:|--:|--:|--:|
| 505,000 | 505,000 | 98 | 126 | 43 |
| 841,000 | 502,000 | **328** | 204 | 56 |
| 2,000,000, from the same machine | **375,000** | **322** | **309** | 53 |

The targets are 90% of the best rate, and 250 ms. Over 12 s beside a floor that was offered 2,000,000 a second, transfers had a p50 of 26 ms and a p99
of **608 ms**, against 25 and 64 alone. None was refused. That misses the target of at most double, which the earlier mechanisms met over 60 s.

The figures for floods and overload below are from before this controller.

    cargo xtask figures --rounds 3 bystanders
    cargo xtask figures --seconds 20 light
    cargo xtask figures --seconds 8 overload

| p99 of 20,000 uniform transfers a second, over 60 s, in ms | 1 | 2 | 3 | target: at most double |
|---|--:|--:|--:|---|
| alone | 36 | 38 | 32 | |
| beside five reports a second, each of 5,000 wallets | 35 | 36 | 33 | met |
| beside one floor that is offered 2,000,000 a second | 57 | 36 | 43 | met: 1.6 times at worst |

No transfer was refused. Beside the flood their worst second had a p99 of 297, 193 and 108 ms, against about 60 alone.
The neighbours' own replies are not checked here.

**Overload**, one run. Offered 800,000 `all-buy` calls a second for 15 s, 16 workers committed 580,000 a second and refused
the rest. That is 84% of the most that we have seen in this test, 692,000 at 01c6570. The two gateways peaked at 1.0 GB
together. After the drop to 200,000, the second second was normal.

**At 100 calls a second**, in one run of 20 s, p50 was 15.5 ms, against a limit of two appends of 7.4 ms plus 5 ms.

**Idle**, the 8 workers used 0.36 cores together, the gateways 0.06, Kafka 0.84 and Ceph 0.15.

### On a busy host

Our first round of 9d3066f ran on another virtual machine of the same size, where the baseline too was three times as slow
as above. That machine was restarted before a second round. Nothing was refused.

| p99 | in that round | the worst of the three rounds above |
|---|--:|--:|
| the baseline's sale at 700 a second | 143 ms | 49 ms |
| the sale | **102 ms** | 58 ms |
| the sale with a worker killed | **236 ms** | 81 ms |
| `all-buy` at 400,000 | **364 ms** | 98 ms |
| the same for 10 s, against PostgreSQL's 2,522 a second | **681 ms** | 157 ms |
| `floor` | **185 ms** | 38 ms |
| `best-available` | 41 ms | 31 ms |
| `transfer` | **834 ms** | 307 ms |
| single calls | 83 ms | 47 ms |
| transfers beside a flood, against alone | **2.9 times** | 1.6 times |

We then [looked for a regression](noise.md), and found none. The sale's p99 follows the processor time that the host takes
away: about 40 ms with none, and 156 ms with 8%. Give workers cores of their own.

### One whole sale

    cargo xtask large whole-sale

The older commit a3dc421, one run, **not measured again**, on another 32-core machine (Intel Xeon). Twenty minutes and
9M fans, without profiles. Each minute has a peak of 250,000 calls a second for 10 s, which sells about
one show of 1.4M seats, and runs at 55,000 otherwise. All seats are listed beforehand. A worker is
killed in the 7th and the 17th peak, and started again 20 s later.

**105M calls made 63M purchases, and the check passed**: 180M requests replayed, set-up included, and
1M duplicates compared. Over the whole run p50 was 24 ms and **p99 878 ms**, which misses the target
because of the four peaks below. The worst second's p99 was 2.3 s.

| peak | p99 of the median 50 ms | of the worst | share over 100 ms | refused | |
|---|--:|--:|--:|--:|---|
| 2 | 362 ms | 647 ms | 73% | 0 | a test suite shared the machine |
| 7 | 73 ms | 1,188 ms | 47% | 1,856 | a kill: 1.10 s without commits |
| 8 | 532 ms | 1,090 ms | 96% | 6,096 | eight or nine compilers shared the machine |
| 17 | 55 ms | 2,327 ms | 39% | 223,446 | a kill: 1.35 s without commits |
| the other 16 | 33 to 54 ms | 79 to 281 ms | 0 to 14% | 0 | |

The test suite ran until the third peak, and smaller builds came and went throughout. That other work
slowed peaks 2 and 8 is likely, not proved. Refused calls were sent again, and all were answered.

| kill | detection | rollback | load | replay | p99 under 100 ms after |
|---|--:|--:|--:|--:|--:|
| 7th peak | 81 ms | 28 ms | 486 ms | 535 ms | 4.5 s |
| 17th peak | 87 ms | 26 ms | 802 ms | 435 ms | 4.1 s |

Both meet 3 s and 10 s. Each peak ended about 5 s after its kill, which helped the last column.

![Latency over the sale](../docs/benchmarks/charts/state/whole-sale-latency.svg)

Each point is the worst 50 ms of its second.

![Memory over the sale](../docs/benchmarks/charts/state/whole-sale-memory.svg)

The workers grew from 17 GB to 34.7 GB, which was too much for what they held. That was before entities
were [packed](earlier-figures-at-scale.md#memory). The gateways stayed at 1.1 GB.

![Storage over the sale](../docs/benchmarks/charts/state/whole-sale-storage.svg)

The store ended at 10.7 GB, or 59 bytes a request, and a log replica never held more than 0.11 GB.
Checkpoints wrote 7.8 GB during the sale, and compaction read 30 GB.

### More

- [Large state](../docs/benchmarks/large-state.md): recovery, scaling, restores, compaction and memory.
- [Failures](../docs/benchmarks/failures.md) at 250,000 calls a second.
- [Many machines](../docs/benchmarks/many-machines.md), up to 96 workers.

## Benchmarks of failures

`up --replicated --workers 8` under `sale`, with Kafka, Ceph and the load generator all on one virtual
machine of 32 cores. [guarantees.md](../docs/guide/guarantees.md) has the promises and the targets, and
[benchmarks-many-machines.md](../docs/benchmarks/many-machines.md) has faults on separate machines.

### A worker that freezes or is slow

    cargo xtask figures sale-with-freeze sale-with-first-frozen sale-with-freeze

A minute at 250,000 calls a second with 9M fans, on an AMD EPYC. One worker is frozen half way through, and returns 10 s later.
Nothing was refused. Before [the present detector](suspicion.md), the p99 was 838 to 929 ms.
[Newer runs](#a-sale-opens-and-a-worker-freezes) that froze the first worker had gaps of 238 to 251 ms.

| frozen | longest gap (target 250 ms) | of which recovery | the minute's p99 (target 100 ms) |
|---|--:|--:|--:|
| the second worker | 239 ms | 143 ms | 69 ms |
| the first worker | **302 ms** | 82 ms | 64 ms |
| the second worker | 217 ms | 109 ms | 53 ms |

Three runs of an earlier build had gaps of **277**, 244 and 227 ms, and p99s of **171**, 57 and 56. The host was busy during the first.
With `chaos` as below, in one trial each:

| a worker | evicted after | longest gap | target |
|---|--:|--:|---|
| is cut off | 160 ms | **251 ms** | a gap of 250 ms |
| gets a tenth of a processor | 1.13 s | 121 ms | relieved in 1.5 s |
| gets 100 ms of delay | 1.10 s | 234 ms | relieved in 1.5 s |

These replace the older figures below for the same faults. On a crowded machine, at 3,000 to 5,000 calls a second,
[a worker that shares its CPU](suspicion.md#a-starved-worker) was relieved in up to **1.9 s**, and one that is
[cut from the log, or from one broker](suspicion.md#which-alarms-count), stopped commits for up to 2.4 s.

### At 250,000 calls a second

    larkspur chaos --replicated --workers 8 --rate 250k --fans 300k --repeat 3 --fault FAULT,FAULT

Commit 01c6570 on an Intel Xeon, with 300,000 fans, and every trial shown. *Resumed* is the time to the first
commit of a call first sent after the fault. Every promise was kept.

| fault, times in ms | evicted after | resumed | longest gap | p99 during | refused | target |
|---|---|---|---|---|---|---|
| a worker is killed | 70, 59, 36 | 133, 147, **171** | 125, 149, 141 | 101, 131, 132 | none | 2 s |
| the same, beside a release build | 54, 45, 34 | **759**, 201, 176 | 270, 202, 173 | 5,243, **20,972**, 159 | **1.1M, 3.6M**, none | 2 s |
| is frozen | 922, 896, 937 | 1,078, 1,082, **1,163** | 1,074, 1,077, 1,164 | 1,049, 1,057, 1,155 | none | 3 s |
| is cut off | 977, 986, 933 | 1,256, **1,326**, 1,326 | 1,236, 1,289, 1,305 | 1,237, 1,286, 1,311 | none | 3 s |
| is cut only from the store | 2,800, 2,731, 2,998 | 46, 40, 49 | 553, 544, **559** | 516, 528, 520 | none | 3 s |
| a log replica is killed | | 447, 308, **650** | 434, 296, 583 | 434, 295, 647 | none | 5 s |
| is frozen | | 1,842, 1,908, **2,290** | 1,837, 1,889, 2,290 | 2,408, 1,942, 2,294 | **210,000 to 257,000** | 5 s |
| a store replica is killed | | 14, 18, 15 | 55, 17, 19 | 46, 31, 32 | none | no pause |
| is frozen | | 15, 29, 17 | 28, 29, **200** | 59, 49, 285 | none | no pause |

All meet their targets, but for the 200 ms beside a frozen store replica. The second row ran first. Its cluster was overloaded before the first kill, with a p99 of 2 s,
and the build is the likely cause. Without [our lookouts](lookouts.md), as with your own Kafka, three
kills of a log replica took 1.0, 1.8 and 3.0 s, and up to 442,000 calls got `retry`.

The log's rows are older than [quicker failover](log-failover.md). These are newer, from an AMD EPYC that compilers and tests
kept at a load of 60 to 145:

| resumed, in ms | calls a second | a log replica is killed | is frozen | is cut off | target |
|---|--:|---|---|---|---|
| with our launcher's watchdog | 250,000 | 624, 550, 605, 364, 695, **975** | **807**, 552, 781 | | 1 s |
| the same | 5,000 | | 833, 541, **861** | 573, 674, **802** | 1 s |
| with `-- --no-kafka-watchdog`, as with your own Kafka | 25,000 | 1,069, 2,445, **2,822** | **2,872**, 1,037, 2,563 | | 1 s |

In the trial of 975 ms, whose p99 was 143 ms before the kill, **412,740 calls got `retry`**. In the others none did. Without the watchdog the target is missed, and the
pause is Kafka's own timeouts. [A slow disk](log-failover.md#measured-again) also misses its 3 s at peak:
the p99 was over a second for up to 4 s, and back to normal after 4 to 6 s. One node stalled again later. No call was refused.

Beside [a frozen gateway](frozen-gateway.md) the slowest call took 293 ms on a quiet machine, and up to 590 ms on the busy one. With the Python
client, on a small cluster, it took 246 ms.

With the store down for a minute, and then [workers lost](spilled-redo-logs.md), on the busy machine:

| lost | resumed after Ceph was started | after it was serving | target |
|---|--:|--:|---|
| two workers | 15.3 s | 10.0 s | 15 s after the store's return |
| all eight | 14.2 s, 15.1 s | 7.7 s, 9.7 s | the promise of 30 s |

These were **not measured again** since commit a3dc421, on an Intel Xeon, one trial each:

| fault | evicted after | resumed | longest gap | p99 before, and during | target |
|---|--:|--:|--:|--:|---|
| a worker gets a tenth of a processor | 3.9 s, once | 0.21 s | 0.41 s | 70 ms, 5.5 s | relieved in 10 s |
| gets 100 ms of delay | 3.7 s, once | 0.84 s | 0.44 s | 76 ms, 5.5 s | relieved in 10 s |
| all coordinators freeze for a minute | | 0.04 s | 0.15 s | 99 ms, 97 ms | no change |

Survivors owned 146 or 147 partitions each. A worker that returned had its share back within 1.5 to
4.3 s, for a gap of at most 146 ms.

### A killed worker, with more state

Also at 250,000 calls a second. Only the first row has [trails](trails.md); the others replayed.

| state | commit | without commits | p99 under 100 ms after | p99 of the whole run | refused |
|---|---|--:|--:|--:|--:|
| [9M fans](#with-a-worker-killed), the worst of three runs | 9d3066f | 0.19 s | 4 s | 81 ms | 0 |
| the same, on a busy host | af61f3f | 0.50 s | **12 s** | 726 ms | 0 |
| [32 partitions of 300 MB](earlier-figures-at-scale.md#a-worker-is-killed-at-peak) | af61f3f | 0.60 s | 1.4 s | 374 ms | 0 |
| the same run | | 0.40 s | 1.0 s | | 0 |
| [the whole sale](#one-whole-sale), 7th peak | a3dc421 | 1.10 s | 4.5 s | 878 ms | 1,856 |
| the same run, 17th peak | | **1.35 s** | 4.1 s | | **223,446** |

Most of the pause is loading rows, and was replaying. The first commit of a call *sent after* the kill comes
later, behind the backlog: in the last row the slowest calls waited **2.3 s**, some of them after a `retry`.

### Other faults, at low rates

[The journal](chaos.md#timed-faults) times most named faults at 4,000 to 10,000 calls a
second, with a debug build on a busy machine, and lists those that missed. Detection should carry over
to higher rates. Replay and the backlog will not, since both grow with the rate.

## Replaced at commit 3824b8e6

These gave way to [the figures of the default replicated cluster](earlier-figures-2.md#the-default-replicated-cluster). So did the two rows for `sale` in [the table of 8f66b26](#bounded-epochs-in-turns-with-cb628a7),
and [the highest rate of 556f0d0](#cpu-time-of-a-call), 450,000 to 620,000 a second. The sale with a frozen worker ran on Kafka and Ceph, with 8 workers.

### The sale, with a worker that freezes

    cargo xtask figures opening sale-with-first-frozen

The machine has just booted, and the wallets of all 9M fans have been funded. The sale goes from idle to 250,000 calls a second at once, and runs for 60 s. The first worker is frozen from 30 to 40 s. No call was refused.

| three runs, in ms | cb628a7 | cd2e0c5 | target |
|---|---|---|---|
| p99 over the whole minute | 864, 758, 839 | 55, 54, 68 | 100 |
| longest gap between commits | 1,077, 967, 1,079 | 240, 238, **251** | 250 |
| p99 of the first second | 65, 57, 44 | 58, 39, 55 | 100 |
| worst p99 of any second before the freeze | 101, 66, 297 | 67, 67, 84 | 100 |

### The cost of recording outputs

    larkspur up --dir DIR --workers 12
    larkspur bench sale --dir DIR --rate 250k --duration 6s

These runs used the embedded log and a folder as the store. Commit cd38d0cb recorded no [outputs](../docs/internals/recovery.md#recording-outputs). Commit 62cdd45a recorded all, with `EPOCHWRIGHT_HEAVY_LOAD=inf`.

| three runs | cd38d0cb | 62cdd45a |
|---|---|---|
| p50, ms | 9, 8, 9 | 14, 14, 13 |
| p99, ms | 53, 19, 18 | 31, 26, 24 |
| p99 with 3 ms added to each `fsync`, ms | 29, 27, 28 | 42, 44, 42 |
| p99 with a worker killed after 3 s, ms | 39, 37, 39 | 48, 99, 101 |
| MB that the log wrote | 230, 231, 231 | 427, 429, 435 |
| the workers' CPU time, s | 65, 64, 63 | 63, 63, 64 |

## Replaced at commit 68ed2614

These had the commands and [the method](earlier-figures-2.md#method) of the table that replaced them. Times are in ms.

| load | figure | cd38d0cb | 3824b8e6 | target |
|---|---|---|---|---|
| `sale`, 200 a second | p50 | **27, 60, 24** | 4.3, 4.7, **5.3** | 5 |
| | p99 | 59, 167, 52 | 6.4, 7.2, 13 | |
| | cores that the workers used | **2.6, 3.6, 2.6** | **1.6, 1.8, 1.9** | 0.5 |
| `sale`, 250,000 a second | p50 | 32, 183, 63 | 11, 16, 17 | |
| | p99 | **63, 1,078, 118** | **34, 42, 53** | 20 |
| | cores that the workers used | 7.4, 6.6, 7.3 | 8.1, 7.4, 7.0 | |
| the same, and a worker freezes | longest gap between commits | **196, 343**, 150 | 145, **155**, 146 | 150 |
| | p50 | 28, 105, 37 | 13, 16, 14 | |
| | p99 | 181, 684, 189 | 117, 145, 122 | |
| the same, with slow syncs and steps | p50 | 105, 102, 339 | 74, 78, 73 | |
| | p99 | **150, 192, 1,192** | **108, 117, 119** | 90 |
| | calls refused, of 1.5M | 0, 0, 0.12M | none | |
| `all-buy`, offered 1,000,000 a second | thousands committed a second | **360, 345, 235** | **612, 640, 401** | 1,000 |
| | p50 | 4,239, 4,008, 7,008 | 568, 374, 3,207 | |
| | p99 | **9,667, 9,880, 15,344** | **4,188, 4,170, 7,553** | 100 |
| | calls refused, of 4M | 3.4M, 3.4M, 3.6M | 3.1M, 2.9M, 3.4M | |

No call was refused under the other loads. A refused call is sent again, and its clock keeps running.

With three workers killed 3 s apart at 250,000 calls a second, commit ecb61a72 had a p99 of 89, 156 and 84 ms, paused for at most 91 ms, and refused nothing. Without kills, its p99 in those runs was **30, 20.4 and 23 ms**.
In the runs above, cd38d0cb had 179, 152 and 836 ms with such kills.

**Only the first run of each build had a quiet host**, so that pair is the fairest comparison. In the three runs of about two minutes, the machine's CPUs waited for the host's for a total of 3, 340 and 525 s with cd38d0cb,
and 1, 114 and 302 s with 3824b8e6.

Three figures were worse at 68ed2614, although its host was quiet. The sale's p99 was 35, 43 and 61 ms, against 30, 20.4 and 23 at ecb61a72. `all-buy` committed about 550,000 a second, against 612,000 and 640,000 in the better runs above.
A freeze paused commits for 148 to 170 ms, against 145 to 155. These commits did not run in turns, and cd38d0cb's quiet runs vary too (a p99 of 51 to 126 ms, and 294,000 to 360,000 a second).
[A later comparison in turns](old-against-new.md#a-regression-that-was-none) found that the code had not become slower.
