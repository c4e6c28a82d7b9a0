# H31: one broker that served a damaged record stopped the workers

**How it showed.** A record went bad on its leader's disk while Kafka ran. The workers stopped at every start, beside two intact replicas.

**Cause.** A consumer reads only from the leader, and Kafka repairs nothing from its other replicas.

**Fix.** A reader that meets a bad checksum, a wrong offset or a record that cannot be fetched asks each other replica in turn, by naming its rack. Readers of events do so for a bad checksum. Each bundled broker is now a rack of its own.
Where racks lead to no intact replica, the reader has each in-sync replica elected in turn, as in [H30](H30.md).
The damaged disk is refilled at its broker's next start.

**Test.** `a_record_that_is_damaged_on_its_leader_is_read_from_another_replica`, `a_damaged_record_is_read_from_another_replica_in_the_same_rack` and `a_damaged_event_is_reported_as_damage_only_if_no_replica_has_it_intact`, in `crates/log/tests/log/kafka.rs`.

**Cost.** None in normal running. Each election takes a reader over a second, so a record that is damaged on every replica is reported a few seconds later.
A reader of events cannot tell which partition failed, so it moves all of its topic. A reader that keeps failing to fetch a record for another reason moves its partition too.

**Limits.** Your own Kafka needs either racks or the rights of H30. With neither, the manual repair applies.

**Attacked.** An independent check tried to find a way to skip a record or to read an unconfirmed one, only by reading. A follower serves only confirmed records, and the reader checks each offset.
A second check read what a reader does that only stalls. It must fail to fetch one record at least twice, for 4 s each, and once more for each rack, before it moves a partition.
