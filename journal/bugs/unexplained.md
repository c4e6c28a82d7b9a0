# Stalls that are not explained

Each was seen in the runs that its account describes, and was not traced to a cause. None has a test that shows it at will. Only [some were tried again](#later-attempts), so we do not know whether later fixes have ended the others.

| bug | what was seen | accounts |
|---|---|---|
| K61 | At peak load, commits stopped for over 10 s after the store had returned, with new views of unknown cause. On a starved machine, calls once waited for 42 s. | [U10](U10.md), [U8](U8.md) |
| K62 | On overloaded machines, commits resumed only after 31 to 60 s. Once, a quarter of the repeated IDs had no answer within 40 s. | [Seed 2041 and the IDs](../promise-check.md#the-checks-after-the-last-fixes), [seed 4301](../promise-check.md#after-recorded-outputs-the-replicated-log-and-standbys), [seed 7401](../promise-check.md#after-the-last-changes-to-recovery-and-relief) |
| K63 | `chaos --seed 4401 --replicated` had no verdict, since a topic kept answering 503. It passed later with more CPU time. | [The check of the promises](../promise-check.md#chaos) |
| K64 | Nothing committed for 45 s after a second crash of all Kafka brokers. | [U11](U11.md), [a similar failure](../reproductions.md#put-down-to-the-load) |
| K65 | New clusters of 96 workers on Ceph took 45 s to start, or had not started after minutes. One shrank to 21 workers without a fault. | [The commit path](../commit-path.md#what-is-left), [real clusters](../real-swaps.md#left-over-from-separate-machines), [separate machines](../separate-machines.md#also-seen-and-not-traced) |
| K66 | A growth from 64 to 96 workers had not finished after 70 s, and a healthy worker was evicted. | [The whole sale](../whole-sale.md#in-turns-with-cd38d0cb), and [a later trace](K66.md) |
| K67 | Commits paused for 27 s after a lost zone, for 6.6 and 12.1 s on a flaky store, and for 4.4 s around a zone's cut. | [The lost zone](../commit-path.md#a-lost-zone), [H55](H55.md), [the cut](../standbys-first.md#why-a-returning-zone-paused-commits) |

## Later attempts

Each ran once on a release build of faa61d04, on a machine whose load average was mostly 100 to 250.

| bug | run | result |
|---|---|---|
| K62 | `store-outage` with seed 7401, on four shared cores | **Reproduced and traced.** Commits resumed after 52 s. For 43 s of those, Ceph was starting: an OSD began to boot only after 32 s. The workers recovered 8 s after their view. No answer was wrong. U8's 42 s came from the same scenario. |
| K62 | [Ten minutes of a partly slow store](../partly-slow-store.md#with-24-workers), then a crash of 24 workers | **Reproduced.** Recovery took 14, 53 and 143 s. In the worst run, most of that went to reading the control log while its starved replicas kept changing their leader. |
| K63 | `chaos --seed 4401 --replicated`, on four shared cores | The 503 did not recur, and 5.6 million requests passed their check. **One wait took 47 s.** The recovery had ended after 3 s, but with one worker left, whose epochs took about a second. The others joined after 40 s. Commits never paused for over 18 s, so new calls were probably waiting behind old ones. |
| K65 | The third run of the slow store, after its crash | **Something like it was seen.** With no fault in force, nine evictions for the store took the cluster from 24 workers to 2 in four minutes. The S3 was starved and failed requests. The logs do not say which evidence convicted each worker, so this is not traced. |

Nothing was changed for these. K61's peak load, K64, K66, K67 and 96 workers on Ceph were not run again.

One of the slow-store runs also [failed its load's check](../partly-slow-store.md#with-24-workers) for seven seats. A small run showed that purchases which commit unanswered cause just that. The seven themselves were not looked up.

## On quiet cores

Each ran once on a release build, with eight cores to itself. The machine's other cores and its disk were busy.

| bug | build | run | result |
|---|---|---|---|
| K61 | 34ad6f78 | `chaos --replicated --workers 8 --rate 80k --fault store-down --seed 187490297` | No new view, and a longest gap of 81 ms. That is a third of the original rate, so it settles little. |
| K62 | 34ad6f78 | `store-outage` with seed 7401 | Every promise held. The longest wait was 14 s. |
| K62 | 34ad6f78 | [The slow store, and a crash of 24 workers](../partly-slow-store.md#with-24-workers-on-quiet-cores) | Commits resumed after 5.6 s. |
| K63 | 34ad6f78 | `chaos --seed 4401 --replicated --read-rate 500`, for ten minutes | Every promise held, in 43 rounds and 5.2 million requests. The longest wait was 5.0 s. |
| K65 | 34ad6f78 | A store that fails each worker in turn | **Reproduced and traced** as [H98](H98.md). That explains the shrinking in the slow store's third run, and may explain the one on Ceph. |
| K66 | 05b7f8eb | A growth from 64 to 96 workers on Ceph, at 3,000 calls a second | **It had not finished after 120 s, and commits paused for about 40 s.** Nobody was evicted. Calls took 18 s even before the growth, so eight cores were probably too few. We did not keep the logs. |
| K66 | 76318a91 | The same, and two controls | **Reproduced and traced** in [its own entry](K66.md). |
| K67 | 76318a91 | A store that fails 60% of the requests of 16 workers, for 110 s | Nobody was evicted, and the longest gap was 0.2 s. |
| K67 | 76318a91 with [H104](H104.md), a debug build | Nine losses of a zone just after a relief, while the store hung | The longest gap was 0.25 s. |

K64 and K67's cut of a zone were not run.

On cd822ff4, a lone log was killed while its disk refused writes, at a load average of about 200. Nothing committed within 60 s of the disk's return, and no node had logged an error. That was one run, whose logs were not kept. The next one passed.

**Still open.** K61 to K65, and K67. None has a test that is expected to fail, since we have seen them only on starved machines, and not at will.
