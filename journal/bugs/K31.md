# K31: your own Kafka can stop commits for over 30 s

**Found** as limits in [the page on deploying](../../docs/operations/deploying.md), [the guarantees](../../docs/guide/guarantees.md) and [H31](H31.md).

**Seen.** With Kafka's defaults, a frozen broker stops commits for 9 to 11 s, and can for over a minute. After a crash of all three brokers, Kafka may need all three. Without racks or rights, one damaged record needs a repair by hand.

**Gone** since [Kafka stopped being a log](../one-log.md). What was open until then: Those waits are between Kafka's own controllers and brokers, and no client can set their timeouts. An election does not end them, since a frozen follower stays in sync. [H30](H30.md) has the attempt to remove such a broker, which was undone.

**Test.** `testing/known-bugs/own-kafka-waits-for-a-frozen-broker.py` freezes each broker in turn, with Kafka's defaults. It fails only in the long case. It held in both of our runs, with waits of 8.3 to 14.7 s.
A variant under load froze the brokers 15 times, most within 3 s of thawing the one before. Once, with no pause between the two, a call waited 41.4 s. The other waits were 8.3 to 14.2 s.
