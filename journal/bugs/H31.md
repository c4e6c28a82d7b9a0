# H31: one broker that served a damaged record stopped the workers

**How it showed.** A record went bad on its leader's disk while Kafka ran. The workers stopped at every start, beside two intact replicas.

**Cause.** A consumer reads only from the leader, and Kafka repairs nothing from its other replicas.

**Fix.** A reader that meets a bad checksum, a wrong offset or a record that cannot be fetched asks each other replica in turn, by naming its rack. Readers of events do so for a bad checksum. Each bundled broker is now a rack of its own.
The damaged disk is refilled at its broker's next start.

**Test.** `a_record_that_is_damaged_on_its_leader_is_read_from_another_replica`, in `crates/log/tests/log/kafka.rs`.

**Cost.** None in normal running.

**Still open.** Your own Kafka needs a different `broker.rack` on each replica and the rack-aware `replica.selector.class`. Without those, Kafka sends no client to a follower, and the manual repair applies.
`a_damaged_record_is_read_from_another_replica_in_the_same_rack` shows it, and is expected to fail.

**Attacked.** An independent check tried to find a way to skip a record or to read an unconfirmed one, only by reading. A follower serves only confirmed records, and the reader checks each offset.
