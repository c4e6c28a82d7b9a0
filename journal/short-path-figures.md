# The short path against the last release, on one machine

## The question

The work on the commit path was aimed at separate machines. It also had two targets on one machine: a p99 of 15 ms with three replicas, and 1,000,000 purchases a second. The Python sale and TPC-C were not to get slower.

**Both targets are missed.** The first comparison below found three regressions, which we then [traced](#tracing-them). [The final code](#the-final-code) has won back most of Rust's peak, but TPC-C's first second and Python's overload are still worse than the release's.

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

## Tracing them

Two more such machines ran single loads of the release, of commit 435be774, and then of that with a shorter trial of new functions and the first two changes below.

### Rust's peak

| 12 workers, thousand commits a second | in 5 s | in the first second |
|---|--:|--:|
| b852ea0f | 648, 657, 640, 659 | 590, 665, 590, 585 |
| 435be774 | 603, 624, 566 | 515, 593, 505 |
| the same without helpers | 649 | 633 |
| with the shorter trial | 635 | 621 |

So most of the loss was [the trial in helpers](slow-functions.md), by those single runs. The profile is flat: copying has 10% of the engine's thread, and compressing outputs 8%. The only new function over 1% adds [marks](marks.md).
Twelve engines are 85% busy and leave half the machine idle, so we also tried more. Sixteen committed 764,000 a second, twenty 811,000, and twenty-four 891,000 at a p99 of 1.5 s.

| change | by itself, in samples of the engine's thread |
|---|---|
| Keep zstd's contexts for outputs. Making one runs `cpuid`, which takes 3.4 µs in a virtual machine. | In the sale, 200 of 21,640 became none. But the compressor's inner loop rose from 260 to 654, perhaps since its table is now cold. So **it shows no gain, and may lose 1%**: the thread took 26.3 µs a call, against 26.0. Teammates' decompression was not measured. |
| Look no budget up until a charge may have exhausted one. | At the peak, 207 of about 32,000 became 13. That is 0.6%, and too little to see in the rate. |
| Charge a function nothing for its trial. | **No gain that we can show.** See below. |

Not built, at about 1% each by the profile: growing a page's index in larger steps, which costs memory, and working out a worker's condition less often.

### TPC-C's first second

Our guess of a checkpoint was wrong. The whole tail is the load's first second, and it goes without helpers. Temporary prints showed that no function was interrupted or found slow, so it is the trial itself.

| the p99 of the first load, ms | |
|---|---|
| b852ea0f | 72, 71, 81 |
| 435be774 | 509 |
| with the shorter trial | 328, 322, 838, 370 |
| and with trials not charged, as in the final code | 329, 502, 595 |
| without helpers | 64, 92, 80, 100 |

An epoch's size follows each function's cost, and a function's first epoch is believed without any bound. So we took the trial's time out of that cost and out of the budgets. Calls were then refused in one run of three, against four of five before, but the tail stayed.
What is left is probably the trips themselves. Each worker makes up to 128 for each function, and all workers wait for the one that is making them. A shorter trial, or one that no step waits for, is the next thing to try.

### Python's overload

The calls that time out wait in the gateways. Their mean time there was 45 to 680 ms in five runs, against 3 to 16 ms in the release. In the run that we looked at, four gateways used 3.75 cores, and each has one interpreter's lock.
With six gateways it was 2 ms, and 281,000 calls committed each second with no timeout. We did not find out why the release's gateways cope. Its workers are slower, so fewer calls pass the throttle and have their arguments checked, which may be all.

The throttle follows only what workers shed, so a gateway that is itself the bottleneck refuses too late. Separate machines showed the same at 750,000 calls a second, where a call spent 236 ms in its gateway.
A gateway should refuse a batch unparsed once its own queue is older than an epoch or two. That is not built.

## The final code

Commit ecccfc87 took three turns with the release. [The benchmarks](../docs/benchmarks/one-machine.md) have the method and every run. The host starved the second half of the release's second turn, which this table leaves out.

| figure | b852ea0f | ecccfc87 | target | |
|---|--:|--:|--:|---|
| the sale's epochs with at most three steps | 0.3% | 99.8% | 95% | met |
| p50 with slow syncs and steps | 89 to 92 ms | 69 to 72, or 0.77 times | 0.6 times | **missed** |
| p99 with three replicas | 28 to 35 ms | 33 to 42 | 15 | **missed** |
| purchases a second, 20 workers | 794,000 and 913,000 | 807,000 to 833,000 | 1,000,000 | **missed** |
| the workers' CPU time for a call | 32 µs | 37 to 39 | 17 | **missed, and worse** |
| 1,000,000 calls a second on 96 workers | 800,000 answered | [775,000](where-the-time-goes.md) with an earlier commit, and about 480,000 on noisy hosts | all | **missed** |
| the Python sale's p50 | 15 to 16 ms | 12 | no slower | met |
| Python's p99 in overload | 0.4 to 0.7 s | 1.5 to 4.5 s | no slower | **missed** |
| the shop's p99 at 20,000 | 0.9 to 1.5 s | 155 to 269 ms | no slower | met |
| TPC-C's p50 at 30,000 | 26 to 27 ms | 22 to 30 | no slower | about equal |
| TPC-C's p99 at 40,000 | 100 to 134 ms | 187 to 294 | no slower | **missed** |

### What stands in the way

- **Slow steps.** An epoch took 29 ms with three steps, and 46 with five, which is 0.63 times. A call takes one and a half epochs, and the other 21 to 26 ms, which include its slow syncs, did not shrink. With hubs and a folder as the store we [measured 0.61](three-steps.md#against-b852ea0f-and-each-change-by-itself).
- **The p99.** The slowest 1% of calls spent 18 to 23 ms waiting for their cut, 3 to 5 on their input's append, 4 to 5 waiting for an epoch and 5 to 7 in steps. The bare limit's own p99 was 13 and 15 ms in two of the three measurements straight after a sale. So the one disk binds, and the rest alone is about the target.
  With six workers and one replica the p99 was 26 to 44 ms, against the release's 19. We did not trace that.
- **The CPU time.** An idle cluster begins the next epoch at once, so three steps made 320 epochs a second where five made 235, and each has a fixed cost. A worker spent about 2.5 ms on an epoch, against 2.9, although a call cost more.
  With one replica, a call took 34 µs on twelve workers, 26 on eight and 21 on six, and 19 at the peak. Only longer epochs or fewer owners would come near 17.
- **The peak.** With 20 workers a purchase takes 22 to 23 µs in the workers and 28 to 30 in all processes, so they use 24 of the 32 cores. A million a second would leave no core idle, although each step waits for its slowest worker.
- **96 workers.** The gateways bind, as above.
