# L28: topics of events inherited the brokers' size limit

**How it showed.** On brokers with `log.retention.bytes`, 271 of 420 committed events vanished. A new reader got the rest, and no error.

**Cause.** Topics of events set `retention.ms=-1`, but not `retention.bytes`. And whatever a log lacked counted as expired.

**Fix.** Both limits are -1 on a new topic. Workers lift them from any other before they publish to it, and check again every minute. If events vanish all the same, [the cluster's own record](../dropped-events.md) shows it, and readers get an error until an operator runs `accept-loss`.

**Test.** `no_topic_keeps_a_limit_of_kafkas_and_each_keeps_its_retention`, `events_that_vanish_without_a_record_are_an_error_for_whoever_would_miss_them` and `a_topic_that_has_lost_events_goes_on_only_when_an_operator_says_so`.

**Cost.** An operator can no longer bound a topic by its size. A `retention.ms` of their own is applied by the cluster instead of by Kafka.
