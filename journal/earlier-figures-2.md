# Earlier figures, up to commit 68ed2614

These are the pages of benchmarks on one machine as they stood before [the last comparison](old-against-new.md). [Still older figures](earlier-figures.md) are apart.

## Benchmarks on one machine

One virtual machine with 32 cores and one disk runs everything: the log's three replicas, three Ceph replicas, the workers, the gateways and the load generator.
Calls use the public API, and every run passed [the checker](../docs/benchmarks/load-tests.md#what-is-checked). Latency is that of committed calls, measured from the time at which each was due.
Each table names the commit that it measured, and shows every run. [The journal](earlier-figures.md) keeps the figures of older commits.

The machine ran nothing else, but its host had other tenants. **A busy host makes the p99 two to five times as high, and sometimes more**, because each step waits for whichever worker has lost its CPU. Give workers cores of their own.

### The default replicated cluster

    larkspur up --dir DIR --workers 12 --replicated
    larkspur bench sale --dir DIR --rate 250k --duration 8s --closing-reads 20k

Each build ran with its own defaults. Commit 68ed2614 uses three replicas of the embedded log, and cd38d0cb, the last release, uses three Kafka brokers. Both store their state in Ceph.
Each cell has three runs, in order. Times are in ms, and a figure in bold misses its target.

| load | figure | cd38d0cb | 68ed2614 | target |
|---|---|---|---|---|
| `sale`, 200 a second | p50 | **26, 142, 23** | 4.96, 4.6, 4.9 | 5 |
| | p99 | 81, 407, 57 | 9.2, 7.4, 8.6 | |
| | cores that the workers used | **2.8, 3.9, 2.7** | **1.9, 1.7, 1.9** | 0.5 |
| `sale`, 250,000 a second | p50 | 37, 174, 32 | 12, 11, 12 | |
| | p99 | **126, 642, 51** | **35, 43, 61** | 20 |
| | cores that the workers used | 8.3, 6.7, 7.4 | 8.5, 8.2, 8.5 | |
| the same, and a worker freezes | longest gap between commits | **203, 355, 183** | **159, 170**, 148 | 150 |
| | p50 | 35, 207, 31 | 15, 14, 15 | |
| | p99 | 311, 922, 175 | 140, 134, 127 | |
| | calls refused, of 1.5M | 0, 0.03M, 0 | none | |
| the same, and three workers are killed | longest gap between commits | 197, 212, 170 | 66, 121, 68 | |
| | p50 | 36, 34, 34 | 24, 71, 29 | |
| | p99 | 189, 170, 160 | 71, 221, 103 | |
| the same, with slow syncs and steps | p50 | 107, 107, 108 | 69, 73, 70 | |
| | p99 | **159, 149, 172** | **104, 115, 120** | 90 |
| `all-buy`, offered 1,000,000 a second | thousands committed a second | **294, 324, 356** | **555, 547, 549** | 1,000 |
| | p50 | 5,673, 4,887, 3,613 | 581, 1,029, 758 | |
| | p99 | **11,846, 10,682, 9,634** | **5,157, 5,124, 5,231** | 100 |
| | calls refused, of 4M | 3.5M, 3.5M, 3.3M | 3.1M, 3.2M, 3.1M | |

No call was refused under the other loads. A refused call is sent again, and its clock keeps running.
The two builds' ranges overlap for the sale's p99 at 250,000 a second, and for the latency with kills, so these runs prove no gain there.

[More kills, or quicker ones,](../docs/operations/troubleshooting.md#input-that-kills-workers-outside-application-code) make the workers screen their input, which refuses about a third of this load.

#### Method

The builds took turns on an AMD EPYC. In each run, the first five of these loads followed each other on one new cluster, and the last had a cluster of its own.

| load | length | details |
|---|--:|---|
| `sale`, 200 a second | 4 s | `--seats 2k`. About 500 calls commit, so the p99 rests on five of them. |
| `sale`, 250,000 a second | 8 s | About 153,000 calls commit each second. |
| a worker freezes | 6 s | One worker gets `SIGSTOP` after 2 s, and stays frozen until the end. |
| `all-buy` | 4 s | One promoter. The rate includes the time to finish the refused calls. |
| three workers are killed | 12 s | They get `SIGKILL` after 1, 4 and 7 s, and `up` starts them again. This load directly follows the overload of `all-buy`. |
| slow syncs and steps | 6 s | A preloaded library adds 3 ms to each `fsync` and `fdatasync`, and `up` has [`--step-delay 5ms`](../docs/benchmarks/load-tests.md#simulating-a-network). |

The runs are short, so a fault weighs more in their p99 than it would over a minute. Cores are the workers' CPU time in `/proc`, without the log, the store and the gateways.

**The second run of cd38d0cb had a busy host**, so compare with its first and third. In the three runs of about two minutes, the machine's CPUs waited for the host's for a total of 2, 561 and 2 s with cd38d0cb,
and 2, 11 and 4 s with 68ed2614.

### Python, and slow steps

    epochwright up python/examples/larkspur.py --dir DIR --workers 20 --gateways 4
    larkspur up --dir DIR --workers 12 --step-delay 5ms

Commit 149a293c, with one replica of the embedded log and a folder as the store, on a quiet host. Runs took 5 s in Python, and 6 s with slow steps. No call was refused. Times are in ms.

| cluster | load | p50 | p99 | target |
|---|---|---|---|--:|
| Python | `sale`, 150,000 a second | 15, 13, 14 | 23, 20, 21 | |
| Python | `sale`, 250,000, of which 154,000 commit | 28, 20, 19 | 56, 48, 38 | 100 |
| slow steps | `sale`, 250,000 | 69, 65, 63 | 104, 101, 97 | |
| slow steps | then `best-available`, 30,000 | 74, 74, 73 | 107, 105, 105 | |

### The setup of the other tables

**The tables below were measured at older commits, on three Kafka brokers,** except where they name the embedded log. They had Ceph, 8 workers unless they say otherwise, two gateways, 1,024 partitions and checkpoints.
Several compare with commit cb628a7, an earlier version, whose runs alternated with the new ones on the same machine.

### Other workloads

Commit 8f66b26 on Kafka, in three runs of 8 s each. [Load tests](../docs/benchmarks/load-tests.md#workloads) describes the workloads.

| workload, and calls a second | p99 of cb628a7, ms | p99 of 8f66b26, ms | median p50 of the two commits, ms |
|---|---|---|---|
| `all-buy`, 300,000 | 113, 65, 58 | 102, 49, 54 | 38, 30 |
| `floor`, 100,000 | 80, 46, 48 | 40, 40, 39 | 28, 21 |
| `best-available`, 30,000 | 68, 40, 39 | 41, 43, **129** | 24, 22 |
| `transfer` with Zipf 0.99 and tight funds, 250,000 | 69, 51, 46 | 48, 48, 45 | 31, 27 |
| `mixed`, 20,000 | 66, 41, 40 | 38, 30, 34 | 25, 18 |

The host was busy during the first run of cb628a7. We do not know what caused the figure in bold. [TPC-C](../examples/tpcc) has its own figures, which are much lower.

### CPU time

On Kafka. The highest rate is limited by the CPU time that all the processes need for each call. It is no higher with 1,000 promoters than with one.

| µs of CPU time for a call of `sale` at 250,000 a second | cb628a7 | 556f0d0 |
|---|---|---|
| workers | 26.3, 26.1, 26.0 | 20.8, 21.1, 20.1 |
| gateways | 4.6, 4.6, 4.7 | 5.1, 5.1, 5.0 |
| Kafka | 18.1, 18.8, 15.8 | 15.6, 17.8, 17.1 |

On another machine (AMD EPYC), 12 workers of commit 283caae5 ran `larkspur bench sale --rate 250k` on the lone embedded log, with standbys. They took 35.2, 34.7 and 34.8 µs a call, and the p99 was 18, 17 and 21 ms.
[The journal](where-the-cpu-goes.md) divides that time by stage.

### Reads

    cargo xtask figures --rounds 3 reads

Commit 4b3179e on Kafka, with reads of seats beside the sale. The runs took 15 s in the first row, and 4 s in the second. No read got `retry`. Times are in ms.

| calls and reads a second | p50 of reads | p99 of reads | p50 of calls | p99 of calls | p50 of calls alone on cb628a7 |
|---|---|---|---|---|---|
| 100,000 and 500,000 | 22, 20, 21 | 47, 38, 42 | 27, 25, 26 | 55, 44, 48 | 29, 29, 27 |
| 200 and 200 | 14, 13, 14 | 28, 25, 27 | 15, 14, 16 | 31, 27, 29 | 15, 17, 13 |

### Events

At 100,000 [events](../docs/guide/events.md) a second, with 8 workers, an event reached its reader this long after its call's reply. Each figure is one run of 12 or 15 s, in which every event was checked.

| log | p50, ms | p99, ms |
|---|--:|--:|
| embedded | 1.1, 1.0, 1.1 | 3.8, 3.9, 3.9 |
| Kafka | 13, 14, 15 | 27, 31, 31 |

[The journal](events.md#measurements) has the commands, and the worse runs on a busy machine.

### Timers

    cargo xtask figures timers

Commit 23a1a6e, with a million of Larkspur's holds in each run. Lateness ends when a reader has the timer's event, so it includes the commit and the event's delivery. Times are in ms.

| | two runs on Kafka and Ceph | one on the embedded log |
|---|--:|--:|
| p99 lateness at 100,000 timers a second | **314, 124** | 37 |
| the same, while 100,000 holds a second are placed too | **3,475, 2,699** | **1,741** |
| the latest of a million that fall due within one second, beside a sale of 100,000 | 9,396, 9,961 | 7,991 |
| that sale's p99 | 66, 81 | 27 |

Ten million pending timers take 66 to 96 bytes each, with their entities' keys of 10 bytes. [The journal](timers.md) has the details.

### Overload

    cargo xtask figures overload bystanders

Commit a18216f on Kafka, in three runs. The host was busy during the third. The sale was offered 550,000 calls a second for 2 s, and then 2,000,000 for 3 s. Times are in ms.

| | run 1 | run 2 | run 3 |
|---|--:|--:|--:|
| served a second, of 550,000 | 550,000 | 550,000 | 330,000 |
| served a second, of 2,000,000 | 505,000 | **477,000** | **258,000** |
| p99 of the overload's first second | **283** | **253** | 237 |
| worst p99 of a later second | 176 | 193 | 246 |
| p99 2 s after the overload | 48 | 57 | 113 |

The targets are 90% of the best rate, and a p99 of 250 ms. The load generator shares the machine, and takes more of its CPU time at the higher rates.

When one entity of the `floor` workload began to get 2,000,000 calls a second, unrelated transfers had a p99 of 68, 56 and **221 ms** over 12 s, against 55, 69 and 98 ms without that load. None of them was refused.

### Against PostgreSQL

    cargo xtask compare postgres --up "--replicated --workers 16" --promoters 1 --clients 1,8 --rate 400k --no-search

Commit 9d3066f on Kafka, running `all-buy` with one promoter and 1M fans, in three alternating rounds of 10 s. PostgreSQL is one node with fsync on, and runs the purchase as a stored procedure. It is driven in a closed loop, by 1 or 8 connections, whichever did better.

| purchases a second, and p99 | round 1 | round 2 | round 3 |
|---|--:|--:|--:|
| PostgreSQL, serializable | 2,156 at 0.8 ms | 2,154 at 0.8 ms | 2,897 at 0.6 ms |
| PostgreSQL, row locks | 2,536 at 0.6 ms | 2,301 at 0.7 ms | 2,695 at 14 ms |
| Epochwright | 400,000 at 150 ms | 400,000 at 157 ms | 400,000 at 88 ms |

PostgreSQL answers each call much sooner, but its purchases queue for the promoter's row. With 1,000 promoters it did 26,148 a second with row locks, and 14,911 serializable, in one run of 5 s.

### Missed targets

| target | measured | bottleneck |
|---|---|---|
| a p99 of 20 ms at 250,000 calls a second | 35 to 61 ms | Not profiled in these runs. The host was quiet. |
| 0.5 cores at 200 calls a second | 1.7 to 1.9, in the workers alone | Not profiled in these runs. |
| a pause of 150 ms when a worker freezes | 159 and 170 ms in two runs of three | Detecting the freeze, and taking over the worker's partitions. |
| 1,000,000 purchases a second through one promoter, with a p99 of 100 ms | 547,000 to 555,000, with a p99 of seconds | [The CPU time of each call](where-the-cpu-goes.md), in all processes together. |
| a p99 of 90 ms with slow syncs and steps | 104 to 120 ms | Not profiled in these runs. |

These were missed at older commits, on Kafka:

| target | measured | bottleneck |
|---|---|---|
| half the workers' CPU time of cb628a7 | 0.79 of it | No single cause. The engine takes 11 µs, snapshots take 4.5 µs, and much of the rest is waking threads. |
| a read in 0.6 of the time of a call on cb628a7 | 0.71 of it, and 0.94 at light load | A read waits for a cut, and that cut waits for its epoch's calls to be appended. |
| timers at most 100 ms late at p99, at 100,000 a second | 124 and 314 ms, and seconds beside as many calls | Eight workers have little time to spare at that rate, and timers give way to calls. |
| a p99 of 100 ms in the first second of skewed transfers, on a new cluster | 129, 96 and 99 ms | Kafka has only just started. |
| 90% of the best rate in overload, and other calls at most twice as slow beside an overloaded key | 92%, 87% and 78%; 1.2, 0.8 and 2.3 times | See [the journal](bursts.md). |

The pages on [failures](../docs/benchmarks/failures.md), [large state](../docs/benchmarks/large-state.md) and [many machines](../docs/benchmarks/many-machines.md) list their own misses.

## Benchmarks of failures

These runs use the same setup as [the older benchmarks on one machine](#the-setup-of-the-other-tables): 8 workers, Kafka and Ceph, under the `sale` workload. Every promise was kept in all of them.
[Many machines](../docs/benchmarks/many-machines.md) has failures of whole machines, and [the journal](earlier-figures.md#benchmarks-of-failures) keeps the figures of older commits.

    larkspur chaos --replicated --workers 8 --rate 250k --fans 300k --repeat 3 --fault FAULT,FAULT

The targets are aims and not promises, so no test fails because of them. Misses are in bold. Rows marked *busy* were measured while other work kept the machine's load average at 60 to 145.

### A worker fails

| the worker | calls a second | longest gap between commits, ms | target |
|---|--:|---|---|
| is killed | 250,000 | 185, 155, 162 | 2 s |
| freezes | 250,000 | 240, 238, **251**, and at an earlier commit 239, **302**, 217 | 250 ms |
| is cut off from the network | 250,000 | **251** | 250 ms |
| is cut off from the log, or from one broker (busy) | 3,000 to 5,000 | up to 2,400 | 3 s |

A slow worker does not stop commits, but it slows every call until it is evicted.

| the worker | evicted after | longest gap between commits | target |
|---|--:|--:|---|
| gets a tenth of a CPU | 1.13 s | 121 ms | evicted in 1.5 s |
| gets 100 ms of network delay | 1.10 s | 234 ms | evicted in 1.5 s |
| shares its CPU with other work (busy) | up to **1.9 s** | | evicted in 1.5 s |

A worker that is only somewhat slow [is relieved](../docs/operations/troubleshooting.md#a-machine-is-slow). In three runs of `larkspur bench sale --rate 250k --timeline 1s`, on 32 cores with the embedded log, signals stopped one worker of twelve for 12 ms in every 18.
It was out after 1.9 s, against a target of 3. Until then the p50 rose to 94 ms and the p99 to 217. Afterwards the p50 was 14 to 18 ms, as before the fault. The worker was back 5 to 6 s after it had recovered.

If two other workers have recently seemed slow or cut off, and then recovered by themselves, the coordinators [suspect that all the machines are starved](one-detector.md#what-went), and wait longer.
A worker that is cut off from the log then stops commits for up to **7 s**.

These figures are from before [standbys](../docs/operations/standbys.md), so they include loading from the store.

### A Kafka broker fails

These are the times until commits resumed at 25,000 calls a second, in ms, on a busy machine. The target is 1 s. The pause is set by Kafka's own timeouts, which were ours. With Kafka's defaults, a freeze takes 9 to 11 s.

| a broker is killed | freezes |
|---|---|
| **1,069, 2,445, 2,822** | **2,872, 1,037, 2,563** |

### A gateway freezes

With [a frozen gateway](frozen-gateway.md), the slowest call took 293 ms on a quiet machine, and up to **590 ms** on a busy one. The target is 300 ms.

### The store fails

Killing or freezing one of the three Ceph replicas should cause no pause. The longest gap between commits was under 60 ms in five trials, and **200 ms** in one, at commit 01c6570.

In the next trials, on a busy machine, the whole store was down for a minute, and then [workers were lost as well](spilled-redo-logs.md).

| workers lost | commits resumed, from Ceph's start | from when Ceph was serving | target |
|---|--:|--:|---|
| two | 15.3 s | 10.0 s | 15 s after the store's return |
| all eight | 14.2 s and 15.1 s | 7.7 s and 9.7 s | the promise of 30 s |

## The shop

One 32-core machine had each system and its load, and nothing else. Each cell has three runs, each on a new database, so they include the cold start. Epochwright was commit 149a293c, with the embedded log.
The host was busy with other tenants during the runs marked †.

### The sale

Epochwright had 20 workers for 6 s, and answered every call. The checker passed the answers of the first row, and did not read the others. The rows without indexes lack the lines that declare `by_show` and `by_fan`.
PostgreSQL's runs took 4 or 5 s, on an earlier day.

| | offered a second | p99, ms | p99 of the last second | the workers' CPU for a call, µs |
|---|--:|---|---|---|
| Epochwright | 20,000 | 123, 13,296†, 120 | 30, 9,257†, 30 | 750, 1,101†, 760 |
| without indexes | 20,000 | 83, 13,361†, 63 | 27, 8,978†, 25 | 734, 1,053†, 745 |
| Epochwright | 40,000 | 5,325, 6,124, 5,763 | 234, 1,208, 1,098 | 489, 490, 502 |
| without indexes | 40,000 | 1,160, 1,735, 183 | 64, 56, 50 | 449, 430, 445 |
| PostgreSQL 15, 64 connections | 15,000 | 30, 186†, 42 | | |
| PostgreSQL 15, 64 connections | 20,000 | 35, not run, 242 | | |

**The target of 50,000 a second at a p99 of 100 ms is missed**, and so is twice PostgreSQL's rate at that p99. A new cluster falls behind in its first second, and takes seconds to catch up.
Offered 60,000 a second, it finishes only 22,000 to 28,000, with or without indexes. [The journal](predictions.md#on-a-quiet-machine) has what is known of the cold start.

### The refunds

`python refunds.py --seconds 11` has 16 workers, and a sale of 5,000 calls a second. Every refund was checked.

| | three runs | target |
|---|---|---|
| 50,000 refunds | **1.98, 6.43†, 1.94 s** | 1.5 s. PostgreSQL takes 3.1 s. |
| the sale's p99 in the second before | 17, 65†, 16 ms | |
| its p99 in the job's worst second | **82, 619†, 96 ms** | twice that |

**Both targets are missed.** [The journal](jobs.md#what-limited-it) has the counts.

## TPC-C

One 32-core machine had the cluster and the load, with the embedded log. Each cell has three runs of 3 s of the standard mix, at rising rates on one cluster.
The 100 warehouses had a tenth of the standard's size (`--items 10000 --customers 300`). The host took the CPUs away for much of the second run.
**Both targets are missed**: they are 80,000 a second with 100 warehouses and 15,000 with one, at a p99 of 100 ms.

| warehouses, workers | offered a second | p99, ms |
|---|--:|---|
| 100, 20 | 10,000 | 25, refusals, 27 |
| 100, 20 | 20,000 | 55, refusals, 106 |
| 100, 20 | 30,000 | 125, refusals, 104 |
| 100, 20 | 50,000 | 592, refusals, 1,025 |
| 1, 4 | 5,000 | 16, 31, 33 |
| 1, 4 | 10,000 | refusals in all |

A run with refusals has no rate. The cluster [keeps the mix](../docs/guide/http-api.md#overload) only roughly, and only if the load began below its capacity.
[The journal](placement.md) has the analysis.
