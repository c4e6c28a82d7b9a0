# Earlier figures, from before the short path

These are the pages of benchmarks on one machine as they stood before [the last comparison](short-path-figures.md#the-final-code). [Still older figures](earlier-figures-2.md) are apart.

## Benchmarks on one machine

One virtual machine with 32 cores (AMD EPYC) and one disk runs everything: three replicas of the log, three of Ceph, 12 workers, two gateways and the load generator.
Calls use the public API, and every run with a figure passed [the checker](../docs/benchmarks/load-tests.md#what-is-checked). Latency is that of committed calls, in ms from the time at which each was due.
Each cell has three runs, in order. A figure in bold misses its target.

**The host had other tenants, and took cores away during the runs marked †.** Each step waits for whichever worker has lost its CPU. Losing a few cores multiplies the p99, and losing half overloads the cluster. Give workers cores of their own.

### The sale

    larkspur up --dir DIR --workers 12 --replicated
    larkspur bench sale --dir DIR --rate 200 --duration 4s --seats 2k
    larkspur bench sale --dir DIR --rate 250k --duration 60s --timeline 30s
    larkspur bench transfer --dir DIR --rate 250k --duration 4s --zipf 0.99 --tight-funds
    larkspur bench all-buy --dir DIR --fans 1M --defer-refused --timeline 3s \
        --waves 400k:3s,500k:3s,600k:3s,1M:3s --duration 12s

Commit a1ba38cc took turns with the previous version, cd38d0cb, whose log is three Kafka brokers. Each run had a new cluster for these loads and [the failures](../docs/benchmarks/failures.md).
The sale's figures are those of its first 30 s, in which about 152,000 calls commit each second. A dash is a load that did not end within the run's time, on a host that took up to half of the cores.

| load | figure | cd38d0cb | a1ba38cc | target |
|---|---|---|---|---|
| `sale`, 200 a second | p50 | **40, 334†, 31** | 5.0, **9.4†, 5.4** | 5 |
| | the workers' cores | **3.0, 3.3†, 2.7** | **1.8, 2.1†, 1.9** | 0.5 |
| `sale`, 250,000 a second | p50 | 35, –, 32 | 12, 2,089†, 11 | |
| | p99 | **79**, –, **59** | **29, 48,759†, 28** | 20 |
| | calls refused | 0, 5.7M†, 0 | 0, 4.7M†, 0 | |
| | µs of CPU time a call: workers | **34**, –, **33** | **34**, –, **33** | a third, and 8 |
| | the log | **13**, –, **13** | **6.7**, –, **6.7** | 3 |
| | gateways | 5.8, –, 5.9 | 5.6, –, 5.5 | |
| skewed `transfer`, 250,000 a second | p99 | 88, 23,675†, 715 | 60, 7,270†, 41 | |
| `all-buy`, one promoter | p99 at 400,000 a second | 81, –, 160 | 47, –, 40 | |
| | at 500,000 | 182, –, 206 | 37, –, 48 | |
| | at 600,000 | | 90, –, 116 | |
| | thousands committed a second, of 1,000,000 | **434**, –, **397** | **628**, –, **654** | 1,000 |
| | their p99 | **309**, –, **277** | **216**, –, **201** | 100 |

At 1,000,000 a second the excess is refused, and is sent again after the load. So goodput beyond capacity is no lower than the best rate. Clients that retry at once take CPU time from the cluster, which then commits 507,000 to 637,000.
The transfers with a p99 over 700 ms had refusals too, and so had the third run of cd38d0cb at 500,000.

### Against the first version

    larkspur bench sale --dir DIR --fans 300k --closing-reads 20k --rate 700 --duration 10s

Commit c0bb9baf took turns with 5f1856b, whose log is Kafka, on a quiet host. Each used its own load generator. A run had a new cluster, and these loads in order.

| load, and calls a second | 5f1856b: p50 | p99 | c0bb9baf: p50 | p99 |
|---|---|---|---|---|
| `sale`, 700, for 10 s | 118, 101, 74 | 554, 398, 584 | 6.2, 6.5, 7.4 | 9.4, 9.6, 12 |
| `all-buy --promoters 1000`, 90,000, for 4 s | 51, 65, 57 | 141, 182, 138 | 8.2, 8.2, 11 | 17, 14, 20 |
| `sale`, 2,000, for 3 s | 819, 1,041, 782 | 1,333, 1,570, 1,186 | 6.3, 6.8, 7.6 | 9.8, 11, 13 |
| `sale`, 250,000, for 4 s | – | – | 11, 12, 17 | **26, 26, 36** |

Of the last load's million calls, 5f1856b had committed 25, 57 and 272 when we stopped it after 22 s. It also refused 525 calls in its second run at 2,000. With eight workers and over 60 s, its p99 at 700 was once [37 to 49 ms](earlier-figures.md#in-alternation).

### Other workloads

Commit 280243e0, in runs of 4 to 10 s. The host took up to four cores on average, and seven in the runs marked †. No call was refused, except in the first run of Python at 250,000. [Load tests](../docs/benchmarks/load-tests.md#workloads) describes the workloads.

| cluster | workload, and calls a second | p50 | p99 | target |
|---|---|---|---|---|
| as above | `floor`, 100,000 | 11, 13, 10 | 22, 24, 16 | |
| | `best-available`, 30,000 | 12, 12, 11 | 18, 24, 18 | |
| | `mixed`, 20,000 | 10, 13, 9 | 24, 26, 23 | |
| | 500,000 reads, beside a `sale` of 100,000 | 16, 21, 9 | 30, 45, 19 | |
| | `sale`, 250,000 | 15, 16, 11 | 30, 43, 24 | |
| | the same, beside two `reports` a second | 14, 18, 13 | 33, 40, 31 | twice the usual |
| slow syncs and steps | `sale`, 250,000 | 79, 81, 76 | **123, 144, 113** | 90 |
| | `best-available`, 30,000 | 84, 85, 84 | 117, 121, 119 | twice the sale's |
| Python | `sale`, 250,000 | 395†, 62, 46 | **6,079†, 139**, 92 | 100 |
| | `sale`, 100,000 | 34†, 18, 15 | 69†, 38, 32 | |
| | the same, beside one call a second that computes for about 0.2 s | 48†, 19, 15 | **418†, 299, 359** | twice the usual |

- **Slow syncs and steps:** a preloaded library adds 3 ms to each sync, and `up` has [`--step-delay 5ms`](../docs/benchmarks/load-tests.md#simulating-a-network).
- **Python:** `epochwright up python/examples/larkspur.py --workers 20 --gateways 4`, with one replica of the log and a folder as the store. One more run at 250,000, on a quieter host, had a p99 of 39 ms.

[The shop](#the-shop) and [TPC-C](#tpc-c) have their own figures, which are much lower.

### Timers

    larkspur bench lapse --dir DIR --rate 100k --duration 4s --hold-seconds 5

In the same runs, 100,000 timers a second were 49, 72 and **224** ms late at p99, against a target of 100. Lateness ends when a reader has the timer's event. Timers give way to calls, so they can be seconds late in a busy cluster.

### Missed targets

| target | bottleneck |
|---|---|
| a p99 of 20 ms at 250,000 a second | The log's syncs wait while Ceph writes checkpoints to the same disk. Between those writes the p99 is 13 to 14 ms. |
| 8 µs of the workers' CPU time a call | The engine takes about 10 µs. Most of the rest is paid for each step and epoch: waking threads, exchanging frames, and feeding the log and the standbys. |
| 0.5 cores and a p50 of 5 ms at 200 a second | Each call gets an epoch of its own, in which all twelve workers exchange 132 frames and wake for every step. |
| 1,000,000 purchases a second | Each step waits for its slowest worker, so the workers use only 13 cores at the peak. |
| 3 µs of the log's CPU time a call | The syncs and wake-ups of each append. |
| a p99 of 90 ms with slow syncs and steps | A call waits for the running epoch, then for four delayed steps of its own, and for the cut. |
| twice the usual p99 beside a slow call | Nothing commits while a function runs. |

[The journal](old-against-new.md) has the profiles, the limits and the first version's runs, and keeps [the figures of older commits](earlier-figures-2.md).
The pages on [failures](../docs/benchmarks/failures.md), [large state](../docs/benchmarks/large-state.md) and [many machines](../docs/benchmarks/many-machines.md) list their own misses.

## The shop

    python compare.py --rates 10000 15000 20000 30000 --seconds 6 --p99-ms 3000 --up '--workers 20' --only-answers

One 32-core machine had each system and its load, in turns. Each cell has three runs, each on a new database, so they include the cold start. Epochwright was commit 280243e0, with one replica of the log, and every answer was checked.
**The host was busy with other tenants.** It took about one core in the second run, three in the third and ten in the first. [The journal](earlier-figures-2.md#the-shop) has runs of an earlier commit on a quiet host, where both systems reached about 20,000.

| | offered a second | p50, ms | p99, ms |
|---|--:|---|---|
| Epochwright | 20,000 | 9,568, 29, 114 | 18,186, 159, 6,140 |
| | 30,000 | not run, 48, not run | not run, 1,499, not run |
| PostgreSQL 15, 64 connections | 10,000 | 304, 1.4, 1.7 | 468, 26, 26 |
| | 15,000 | 1,067, 1.8, 108 | 1,866, 23, 228 |
| | 20,000 | 1,744, 516, 702 | 3,293, 778, 1,433 |

**The target of 50,000 a second at a p99 of 100 ms is missed**, and so is twice PostgreSQL's rate at that p99. A call costs the workers over 400 µs, and a new cluster [falls behind in its first second](predictions.md#on-a-quiet-machine).
These runs predate a fix for a collapse in overload. Offered 60,000 a second on a quieter host, commit c0bb9baf finishes 34,700, 33,000 and 40,900 a second, by the workers' counts in seconds 4 to 9.
That is **86, 87** and 98% of what it finishes when offered 40,000, against a target of 90%. [The journal](retries-as-demand.md#the-kept-rules-on-20-workers) has those runs, whose answers were not checked, and shorter ones that were.

## TPC-C

One 32-core machine had commit 280243e0 and the load, with one replica of the log. Each cell has three runs of 4 s of the standard mix, at rising rates on one cluster until calls were refused. `check` passed after each.
The 100 warehouses had a tenth of the standard's size (`--items 10000 --customers 300`). In their runs the host took about two cores, one and two.
**Both targets are missed**: they are 80,000 a second with 100 warehouses and 15,000 with one, at a p99 of 100 ms.

| warehouses, workers | offered a second | p99, ms |
|---|--:|---|
| 100, 20 | 20,000 | refusals, 66, 154 |
| 100, 20 | 30,000 | not run, 134, 127 |
| 100, 20 | 40,000 | not run, refusals, refusals |
| 1, 4 | 5,000 | 55, 22, 20 |
| 1, 4 | 7,500 | refusals, 312, refusals |

A run with refusals has no rate. The cluster [keeps the mix](../docs/guide/http-api.md#overload) only roughly, and only if the load began below its capacity.
[The journal](placement.md) has the analysis.
