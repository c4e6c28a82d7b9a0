# Stalls that are not explained

Each was seen in the runs that its account describes, and was not traced to a cause. None has a test that shows it at will. They were not run again for this list, so we do not know whether later fixes have ended any.

| bug | what was seen | accounts |
|---|---|---|
| K61 | At peak load, commits stopped for over 10 s after the store had returned, with new views of unknown cause. On a starved machine, calls once waited for 42 s. | [U10](U10.md), [U8](U8.md) |
| K62 | On overloaded machines, commits resumed only after 31 to 60 s. Once, a quarter of the repeated IDs had no answer within 40 s. | [Seed 2041 and the IDs](../promise-check.md#the-checks-after-the-last-fixes), [seed 4301](../promise-check.md#after-recorded-outputs-the-replicated-log-and-standbys), [seed 7401](../promise-check.md#after-the-last-changes-to-recovery-and-relief) |
| K63 | `chaos --seed 4401 --replicated` had no verdict, since a topic kept answering 503. It passed later with more CPU time. | [The check of the promises](../promise-check.md#chaos) |
| K64 | Nothing committed for 45 s after a second crash of all Kafka brokers. | [U11](U11.md), [a similar failure](../reproductions.md#put-down-to-the-load) |
| K65 | New clusters of 96 workers on Ceph took 45 s to start, or had not started after minutes. One shrank to 21 workers without a fault. | [The commit path](../commit-path.md#what-is-left), [real clusters](../real-swaps.md#left-over-from-separate-machines), [separate machines](../separate-machines.md#also-seen-and-not-traced) |
| K66 | A growth from 64 to 96 workers had not finished after 70 s, and a healthy worker was evicted. | [The whole sale](../whole-sale.md#in-turns-with-cd38d0cb) |
| K67 | Commits paused for 27 s after a lost zone, for 6.6 and 12.1 s on a flaky store, and for 4.4 s around a zone's cut. | [The lost zone](../commit-path.md#a-lost-zone), [H55](H55.md), [the cut](../standbys-first.md#why-a-returning-zone-paused-commits) |
