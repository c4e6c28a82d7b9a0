# K31: your own Kafka can stop commits for over 30 s

**Found** as limits in [the page on deploying](../../docs/operations/deploying.md#kafka), [the guarantees](../../docs/guide/guarantees.md) and [H31](H31.md).

**Seen.** With Kafka's defaults, a frozen broker stops commits for 9 to 11 s, and can for over a minute. After a crash of all three brokers, Kafka may need all three. Without racks or rights, one damaged record needs a repair by hand.

**Still open.** No fix was tried.

**Test.** None. A script would have to start Kafka and then wait for over 30 s, and a frozen broker usually stays within that. [H30](H30.md) has scripts for a slow and an unreachable broker.
