# L10: one broker without its tail cut the other two short

**How it showed.** All three bundled brokers crashed, and one returned without the last seconds of its logs. Kafka elected it, the intact two were truncated to match, and committed deposits vanished with no error.

**Cause.** The launcher let a node start, and kept it eligible as a leader, on the word of a scan of its own disk. No scan can see records that are gone.

**Fix.** No Kafka node starts on its own word any more. Either both peers hold everything, or it compares its logs with theirs and first takes what it lacks. If the third node stays away, two go on without it, but only if
neither was rebooted, copied or damaged. That is safe if the two were in sync. For the case that they were not, the sidecar notes the length of every log every 10 ms, and a disk with a shorter log needs both peers.
So does a disk whose note is gone or unreadable. A log that is cut while Kafka runs keeps its old length in the note until it grows again, or for 10 s.

**Test.** `a_lost_tail_is_taken_from_a_peer_before_kafka_starts` and `a_lost_tail_makes_no_majority_with_a_node_that_is_behind`, in `crates/log/tests/log/kafka.rs`.
Those of the note are in `testing/infra/src/disk/lengths.rs`.

**Cost.** A broker no longer starts while both others are down, so its JVM's start does not overlap with that wait. A restart takes up to 2 s longer beside two running peers, and up to 3 s longer beside one.
With all three killed and two restarted, appends paused for 7 to 12 s in 15 of 16 trials on a busy machine. One took 20 s, and we do not know why.
A start reads its own logs up to three times instead of once, and each peer that compares reads them too. That was 1.3 s per GiB for one reading; we have not timed gigabytes again.
A node that is killed just after truncating a log needs both peers, and so does the first start of a folder from before this fix. The launchers of one cluster must be upgraded together.

**Still open.** Records can still be lost if four things meet: one node is behind, both others crash, one of those loses records without a reboot, and the other stays away.
The loss must also leave no trace in the note of lengths. So it takes only the last 10 ms, or longer on a starved machine, or it takes the note back too.
The two disks are then exactly those that plain crashes can leave, and after plain crashes two nodes must go on within 30 s. No rule that sees only those two disks can keep both promises.
Likewise, a node that only crashed keeps its own branch if the replicas fork and nothing proves which was confirmed.
`testing/known-bugs/broker-loses-its-tail-without-a-trace.py` shows it. To avoid it, start all three brokers together after a crash.

**Attacked.** An independent check tried to get a loss past the note of lengths, by reading. It found three ways, which are mended: a note that was gone or unreadable vouched for the disk,
the note followed a log that was cut beside a running broker, and a shortened disk still kept its own branch of a fork. It then ran the tests of lost tails and of two nodes that go on alone.
