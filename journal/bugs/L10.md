# L10: one broker without its tail cut the other two short

**How it showed.** All three bundled brokers crashed, and one returned without the last seconds of its logs. Kafka elected it, the intact two were truncated to match, and committed deposits vanished with no error.

**Cause.** The launcher let a node start, and kept it eligible as a leader, on the word of a scan of its own disk. No scan can see records that are gone.

**Fix.** No Kafka node starts on its own word any more. Either both peers hold everything, or it compares its logs with theirs and first takes what it lacks. If the third node stays away, two go on without it, but only if
neither was rebooted, copied or damaged. That is safe if the two were in sync. For the case that they were not, the sidecar notes the length of every log every 10 ms, and a disk with a shorter log needs both peers.

**Test.** `a_lost_tail_is_taken_from_a_peer_before_kafka_starts` and `a_lost_tail_makes_no_majority_with_a_node_that_is_behind`, in `crates/log/tests/log/kafka.rs`.

**Cost.** A broker no longer starts while both others are down, so its JVM's start does not overlap with that wait. A restart takes up to 2 s longer beside two running peers, and up to 3 s longer beside one.
With all three killed and two restarted, appends paused for 7 to 12 s in 15 of 16 trials on a busy machine. One took 20 s, and we do not know why.
A start reads its own logs up to three times instead of once, and each peer that compares reads them too. That was 1.3 s per GiB for one reading; we have not timed gigabytes again.
A node that is killed within 10 ms of truncating a log needs both peers. The launchers of one cluster must be upgraded together.

**Still open.** Records can still be lost if four things meet: one node is behind, both others crash, one of those loses records without a reboot and without a trace in its note of lengths, and the other stays away.
The two that are left then look exactly like two intact nodes, which must go on within 30 s. Likewise, a node that only crashed keeps its own branch if the replicas fork and nothing proves which was confirmed.
