# What the fixes cost under load

We measured commit 3d6868b, before the fixes, and commit 4561f66, which has most of them. [Two](#the-second-landing) [later ones](#all-the-fixes-together) were measured in part.
The sale, a frozen worker and the Python application are as fast as before. **The return of the store after an outage was worse**, until [U10](U10.md) was fixed.

One virtual machine with 32 cores ran everything: Kafka, Ceph, 8 workers, two gateways and the load. It ran nothing else, but its host had other tenants, and was busiest during the third run of 3d6868b in the first three tables.
The two commits took turns, with three runs each. The tables show every run in order. Times are in ms, and latency is that of committed calls.

## The sale, and a frozen worker

    larkspur chaos --replicated --workers 8 --rate 250k --fans 300k --fault nothing,freeze-worker --hold 8s

Every promise was kept in all six runs, and no call was refused. Only the frozen worker was evicted.

| | 3d6868b | 4561f66 |
|---|---|---|
| no fault: p50 | 33, 28, 42 | 31, 29, 29 |
| no fault: p99 of the whole load | 69, 51, 106 | 61, 52, 52 |
| no fault: longest gap between commits | 25, 25, 31 | 27, 20, 21 |
| freeze: longest gap between commits | 225, 214, 213 | 199, 203, 211 |
| freeze: evicted after | 133, 169, 133 | 118, 140, 118 |
| freeze: p99 while the worker was frozen | 252, 197, 202 | 195, 210, 204 |
| freeze: p99 of the whole load, about 20 s | 161, 160, 141 | 144, 157, 144 |
| freeze: the worker had partitions again after | 3,641, 3,604, 3,767 | 3,431, 3,342, 3,208 |

## Python

    epochwright python/examples/larkspur.py up --dir DIR --workers 8 --replicated --launcher target/release/larkspur --tools .tools
    larkspur bench all-buy --dir DIR --promoters 1 --rate 50k --duration 10s

The check passed in all six runs, and no call was refused.

| | 3d6868b | 4561f66 |
|---|---|---|
| p50 | 28, 29, 31 | 29, 29, 24 |
| p99 | 48, 116, 52 | 50, 48, 43 |

This rate does not saturate the workers, so these runs do not show whether the highest rate has fallen.

## The store is down for 20 s

    larkspur chaos --replicated --workers 8 --rate 250k --fault store-down --seed 187490297

Every promise was kept in all six runs, and no worker was evicted.

| | 3d6868b | 4561f66 |
|---|---|---|
| calls refused, of 7.26 million | 5, 9, 8 | 12, 6, 6 |
| p99 during the outage | 118, 58, 56 | 58, 51, 61 |
| longest gap during the outage | 75, 36, 31 | 29, 34, 33 |
| longest gap after Ceph was started again | 2,671, 833, 2,487 | **7,567, 4,023, 6,051** |

The limit that [H38](H38.md) added did not stop input during this outage.

The last row is not a pause under load. The load ends about 5 s after Ceph is started, and until then there was no gap of half a second. The row is the wait for the last replies, presumably those of the few refused calls.
They come about 3.5 s later than before. A likely cause is that each OSD's disk is now [checked for damage](L13.md) before it starts. We did not time that check.

## The load goes on while the store returns

Here the load lasts for 20 s after Ceph is started again. [U10](U10.md) has the commands, the details and the later fix. The check passed in all six runs.

| | 3d6868b | 4561f66 |
|---|---|---|
| longest gap between commits | 2,408, 585, 52 | 2,448, 2,245, **10,374** |
| calls refused, of 11.25 million | 1,922,268, 6, 2 | 1,824,870, 7, **2,712,764** |
| p99 of the whole load, 45 s | 8,036, 355, 75 | 7,086, 2,910, **15,843** |

Both commits can stall. Commits stopped for over 2 s in one run of three before the fixes, and in all three after them. Three runs are too few to say how much worse it has become.

## The second landing

Commit de1c71ba added parity, the scrub and more checks of values. It took turns with 40d9e87, three times each, with the same commands. Every check passed, and no call was refused.

| | 40d9e87 | de1c71ba |
|---|---|---|
| Sale at 250k, p99 | 71, 55, 64 ms | **121**, 71, 95 ms |
| Pause with a frozen worker | 204, 212, 206 ms | 202, 230, 229 ms |
| Python sale, p99 | 44, 47, 53 ms | 50, 87, 52 ms |
| Time that the machine waited for its host's CPUs | 23, 3, 1 s | 71, 19, 31 s |

**The newer commit measured slower**, and took 8% more CPU time. Its runs also waited more for the host, so we cannot say how much of that the fixes cost.

## All the fixes together

Commit 85837a83 took turns with 3d6868b, three times each, with the commands for the sale and for Python. Every check passed, and no call was refused.

| | 3d6868b | 85837a83 |
|---|---|---|
| Sale at 250k, p99 during the round without a fault | 62, 47, 136 ms | 57, 50, 49 ms |
| Pause with a frozen worker | 225, 232, 228 ms | 227, 229, 229 ms |
| p99 while the worker was frozen | 230, 232, 216 ms | 245, 231, 232 ms |
| Python sale, p50 | 31, 25, 27 ms | 32, 29, 28 ms |
| Python sale, p99 | 57, 44, 47 ms | 58, 51, 49 ms |
| CPU time of both, with Kafka, Ceph and the load | 1,503, 1,327, 1,326 s | **1,613, 1,446, 1,468 s** |
| Time that the machine waited for its host's CPUs | 39, 10, 6 s | 55, 2, 2 s |

**The fixes cost about 10% more CPU time.** The sale's latency is within the spread of the runs, and Python's was 1 to 7 ms higher in each pair.

## The last fixes

Commit a8074dbb took turns with 3d6868b, three times each, with the same sale. Every check passed, and no call was refused. The Python sale had eight workers, and its figures cannot be compared with those above.

| | 3d6868b | a8074dbb |
|---|---|---|
| Sale at 250k, p99 during the round without a fault | 112, 42, 51 ms | 51, 60, **161** ms |
| its p99 before the worker froze | 84, 51, 54 ms | 73, 87, 76 ms |
| Pause with a frozen worker | 263, 197, 206 ms | 223, 208, 217 ms |
| p99 while the worker was frozen | 389, 189, 201 ms | 224, 229, 212 ms |
| Python sale, p50 | 7.3, 6.5, 6.6 ms | **10.1, 9.2, 9.0 ms** |
| Python sale, p99 | 13, 12, 11 ms | **20, 18, 51 ms** |
| CPU time of both, with Kafka, Ceph and the load | 1,335, 1,127, 1,201 s | 1,325, 1,344, 1,272 s |
| Time that the machine waited for its host's CPUs | 75, 1, 3 s | 10, 7, 1 s |

**All the fixes cost about 10% more CPU time, and latency has risen.** In the two pairs on a quiet host, the sale's p99 before the freeze was 22 and 36 ms higher. Python's median was about 2.7 ms higher in each pair, which is 40%.
We did not measure which fixes cause that. The step that [H23](H23.md) adds after a worker has loaded partitions is one candidate.
