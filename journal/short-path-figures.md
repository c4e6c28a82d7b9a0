# The short path against the last release, on one machine

## The question

The work on the commit path was aimed at separate machines. It also had two targets on one machine: a p99 of 15 ms with three replicas, and 1,000,000 purchases a second. The Python sale and TPC-C were not to get slower.

**Both targets are missed, and Rust's peak was lower in all three turns.** Python is faster. TPC-C's median is the same, but its first load after `populate` had a much longer tail.

## The method

The release, b852ea0f, and commit ab8d8c86 ran in three turns, with the release first in each. The machine had 32 cores (AMD EPYC) and one disk, and also made the load. There was no warm-up, and no run is left out.
Each commit used its own load generator. One command built its three packages, so they share their dependencies' features:

    cargo build --release --locked -p larkspur -p tpcc -p epochwright-python

Each run had these four new clusters, in order. Only the first has three replicas of the log and Ceph. The others have one replica, and a folder as the store.

    larkspur up --workers 12 --replicated
    larkspur bench sale --rate 250k --duration 20s

    larkspur up --workers 12
    larkspur bench all-buy --rate 1M --duration 5s --defer-refused

    epochwright up python/examples/larkspur.py --workers 20 --gateways 4
    larkspur bench sale --rate 100k --duration 8s
    larkspur bench all-buy --rate 500k --duration 3s --defer-refused

    tpcc up --workers 20
    tpcc-bench populate
    tpcc-bench run 20000:4s --seed 1
    tpcc-bench run 30000:4s --seed 2
    tpcc-bench check

Every command had `--dir`. `larkspur bench` also had `--fans 1M --closing-reads 20k --timeline 1s`, and `tpcc-bench` had `--warehouses 100 --items 10000 --customers 300`.

## All runs

**Every check passed:** 24 of Larkspur's, and six of TPC-C's. Each cell has the three turns in order. Latencies are those of committed calls, in ms.

| load | figure | b852ea0f | ab8d8c86 | target |
|---|---|---|---|---|
| the Rust sale, three replicas | p50 | 12.1, 11.5, 11.5 | 12.2, 13.1, 14.1 | |
| | p99 | 28.3, 27.6, 30.7 | 26.9, 27.8, 32.7 | 15 |
| | the worst second's p99 | 45, 41, 48 | 36, 37, 48 | |
| Rust's `all-buy`, one promoter | thousand commits a second | 625, 652, 728 | 620, 547, 572 | 1,000 |
| | in its first second | 562, 616, 662 | 545, 441, 431 | |
| | p50 | 106, 101, 107 | 98, 100, 95 | |
| | p99 | 206, 210, 207 | 185, 205, 201 | |
| the Python sale | p50 | 14.9, 14.3, 13.5 | 11.6, 12.2, 12.5 | no slower |
| | p99 | 21.6, 19.7, 19.0 | 17.3, 18.6, 18.3 | no slower |
| Python's `all-buy` | thousand commits a second | 213, 220, 215 | 264, 227, 271 | 283 |
| | p50 | 103, 103, 101 | 103, 571, 89 | |
| | p99 | 208, 400, 423 | 477, 2,030, 605 | |
| | calls that timed out or lost a connection | 0, 0, 0 | 0, 16,564, 0 | |
| TPC-C, 20,000 a second | p50 | 22.3, 24.5, 21.6 | 18.2, 23.3, 23.8 | no slower |
| | p99 | 72, 78, 173 | 804, 449, 353 | no slower |
| | refused, of 80,000 | 0, 0, 0 | 0, 6,245, 5,114 | |
| TPC-C, 30,000 a second | p50 | 26.6, 29.1, 25.6 | 19.1, 26.4, 26.8 | no slower |
| | p99 | 85, 131, 137 | 43, 164, 101 | no slower |
| the whole run, of 137 to 150 s | seconds that the CPUs waited for their host | 11.2, 3.9, 1.4 | 1.2, 5.9, 18.4 | |

The sales and TPC-C at 30,000 had no refusals. Both `all-buy` loads exceed the cluster's capacity, and their excess was refused and sent again afterwards.

## What they show

**The host's noise favours the release.** It fell during the release's runs and rose during those of ab8d8c86, and we know it only for whole runs. The fairest pair is the release's third run and the new commit's first, which waited for 1.4 and 1.2 s.

| | the medians | the fairest pair |
|---|--:|--:|
| the Rust sale's p50 | +13% | +5% |
| its p99 | −2% | −12% |
| Rust's peak | −12% | −15% |
| the Python sale's p50 | −14% | −14% |
| Python's peak | +23% | +23% |
| TPC-C's p50 at 30,000 | −1% | −25% |

- **The sale's p99 is unchanged,** at nearly twice its target. No single second of ab8d8c86 had a p99 under 16 ms. Its p50 is higher, as [the longer pause between appends](own-cores.md#fewer-appends) would make it.
- **Rust's peak fell.** The new commit's best run is below the release's worst, so noise is unlikely to be all of it.
- **Python's peak has won back about 70% of its loss.** The target is [fb3f8a36's median](bugs/cost-since-fb3f8a36.md#with-those-repairs), from another machine, where the code of that time did 211,000. We did not run fb3f8a36 here.
- **Python's tail in overload is longer** in all three turns. In the second, 16,564 calls were sent again after a timeout or a broken connection. All were answered correctly. We kept no logs, so we cannot say whether a node died.
- **TPC-C's first load is worse in every turn,** even the quietest, and twice had refusals. The higher rate that followed had none, so capacity is not the cause. That load starts as soon as `populate` has ended. Work that is left from it, such as a checkpoint, is our guess.

## What remains

We traced none of these differences, and did not measure the shop, slow syncs and steps, the workers' CPU time, or any commit after ab8d8c86.

1. Bisect Rust's peak between the two commits, with more turns and in both orders.
2. Run TPC-C with and without a pause after `populate`, and keep its timeline.
3. Repeat Python's overload, and keep the nodes' logs.
