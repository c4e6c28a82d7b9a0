# W96: `accept-loss` missed most partitions of a moved topic

**Found** by an independent check of the log.

**Seen.** A cluster had moved from Kafka to a lone log, which then lost events. `accept-loss` succeeded, but every stream still broke off at the gap.

**Cause.** The lone log holds each partition of such a topic as a topic of its own, and only the first one's gaps were given up.

**Fix.** Those of all are.

**Test.** `the_gaps_in_every_partition_of_a_moved_topic_can_be_given_up`.

**Cost.** None.
