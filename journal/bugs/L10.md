# L10: one broker without its tail cut the other two short

**How it showed.** All three bundled brokers crashed, and one returned without the last seconds of its logs. Kafka elected it, the intact two were truncated to match, and committed deposits vanished with no error.

**Cause.** The launcher let a node start, and kept it eligible as a leader, on the word of a scan of its own disk. No scan can see records that are gone.

**Fix.** No Kafka node starts on its own word any more. Either both peers hold everything, or it compares its logs with theirs and first takes what it lacks. If the third node stays away, two go on without it, but only if
neither was rebooted, copied or damaged. That is safe if the two were in sync. For the case that they were not, the sidecar notes the length of every log every 10 ms, and a disk with a shorter log needs both peers.
So does a disk whose note is gone or unreadable. A log that is cut while Kafka runs keeps its old length in the note until it grows again, or until Kafka has noted its high watermarks 5 s later.

No rule that sees only two disks can tell a disk that went back with its notes from one that crashed. So the evidence is now outside the disk, in `/dev/shm`, where it lasts for one boot.
The note of lengths is there, and so is the time at which the node stopped. A shell outside the node's process group and children records that time when the node's end of a pipe closes (`testing/infra/src/disk/downtime.rs`).
A disk on which any file has a later change time needs both peers, and so does one without these notes. If the shell was killed too, the sidecar's last sign of life and 3 s stand in for the stop.

The note of lengths is taken from outside, so it missed whatever a broker had acknowledged since the sidecar's last look. We froze the sidecar, committed a deposit, cut it off the frozen broker's logs, and killed the broker. All three brokers lost the deposit.
Now Kafka's own logger writes a line to `/dev/shm` for each append, after the write and before anyone can learn of it (`testing/infra/src/kafka/appends.rs`). A disk with a log that ends before its last line needs both peers. In the same trial, all three brokers kept the deposit.

**Test.** `a_lost_tail_is_taken_from_a_peer_before_kafka_starts` and `a_lost_tail_makes_no_majority_with_a_node_that_is_behind`, in `crates/log/tests/log/kafka.rs`.
So is `a_disk_that_went_back_with_its_notes_makes_no_majority_with_a_node_that_is_behind`. `a_tail_that_the_sidecar_never_saw_makes_no_majority_with_a_node_that_is_behind` fails without Kafka's lines.
Those of the notes are beside their code, in `appends.rs`, `lengths.rs` and `downtime.rs`.

**Cost.** A broker no longer starts while both others are down, so its JVM's start does not overlap with that wait. A restart takes up to 2 s longer beside two running peers, and up to 3 s longer beside one.
With all three killed and two restarted, appends paused for 7 to 12 s in 15 of 16 trials on a busy machine. One took 20 s, and we do not know why.
A start reads its own logs up to three times instead of once, and each peer that compares reads them too. That was 1.3 s per GiB for one reading; we have not timed gigabytes again.
A node that is killed just after truncating a log needs both peers, and so does the first start of a folder from before this fix. The launchers of one cluster must be upgraded together.
A restart that empties `/dev/shm`, as that of a container may, counts as a reboot. So may a crash just after the machine's clock was set back, and one of a node and its shell together in the middle of a slow start. Each replica has one more process, a waiting shell.
A broker that has lost only its last few records now waits for both peers, even if the one that is up has them. Before, it took them from that peer.
Kafka's lines take up to 2 MB of memory for each broker, also while it is stopped. We ran 5,000 calls a second for 25 s, three times with them and three times without, on a machine whose other load varied.
The brokers used 84, 94 and 103 s of CPU with them, and 84, 71 and 87 s without. In the two pairs whose epochs we counted, the CPU time for each epoch was 9% lower and 6% higher. The median latency was no worse, and the p99 varied too much to compare.

**Limits.** Only the last 1 to 2 MB of Kafka's lines are kept, which is at least 5,000 appends. A log with no append among them relies on the note of lengths, so its sidecar must have had one look meanwhile.
So does every log while `/dev/shm` is full, and every log of a stopped broker whose folder was hidden from another broker that started meanwhile.
A node that only crashed keeps its own branch if the replicas fork and nothing proves which was confirmed.

**Since then.** The bundled Kafka is [only for tests and for moving old folders](../moving-the-log.md#what-was-deleted), and no two of its nodes start without the third. The notes of lengths and appends, and the first script below, went with that.

**Continued as [K1 and K2](K1.md).** The bundled Kafka could lose records if one node is behind, another stays away, and the third is on a machine that is restored with its memory. `testing/known-bugs/replica-goes-back-with-its-memory.py` shows the same for the replicated log, which has replaced it.
Your own Kafka compares no disks, so there any old disk can do the same. `testing/known-bugs/own-kafka-trusts-an-old-disk.py` shows that.
In both cases the workers stop instead of going on without the records, if they or the store know of them ([L7](L7.md)).
While the intact broker is still down, an operator can get the records back. We tried that once, on the first script's cluster.

**Why no fix is possible.** Call the replicas A, B and C, and let C be down. Compare two histories.

1. A's machine pauses. B fails for good. A resumes, and C returns.
2. A snapshot is taken of A's machine. A and B confirm a call. B fails. A resumes from the snapshot, and C returns.

A and C have the same disks and the same memory in both, and get the same messages from then on. So they must act alike. In the first history they hold everything and are a majority, so commits must resume.
In the second, going on loses the call. No rule keeps both promises. Only B knows the difference, and to wait for B is to need all three replicas after any pause. The same holds if A crashes after the snapshot, and the first history has a crash too.
We looked at four ways around this.

- *Notice the jump in time.* A paused machine has the same jump, and a restored one has it only once its clock has been set. If C was only cut off, the two elect a leader at once, and no launcher is asked.
  Linux tells a process of a restore only on some hypervisors, and does not hold Kafka back until the process has acted.
- *Ask the workers.* They know what was confirmed, but a committed call must survive the loss of all their disks, and they may be on A's machine. So their silence proves nothing, and A and C must go on without them.
  A worker that does know already refuses the log. It cannot act sooner, because Kafka answers no client until it has elected a leader.
- *Have the workers write the records again.* They would need a synced copy of all input since the last checkpoint. That is a fourth replica, on disks that may be lost at the same time.
- *Have B refuse to be cut short.* B cannot tell whether its last record was confirmed, since that record is the same either way. If B was only frozen or cut off, Kafka cuts it without a launcher. And by then A and C may have confirmed other calls in the same places.

The last three also cover your own Kafka, where no launcher of ours runs at all.

**Attacked.** An independent check tried to get a loss past the note of lengths, by reading. It found three ways, which are mended: a note that was gone or unreadable vouched for the disk,
the note followed a log that was cut beside a running broker, and a shortened disk still kept its own branch of a fork. It then ran the tests of lost tails and of two nodes that go on alone.
A second check cut the logs of a frozen broker, and killed it 12 s later. The note had followed the logs after 10 s, and a committed deposit was lost. The note now waits for Kafka (`a_log_that_is_cut_stays_in_doubt_while_the_daemon_is_frozen`).
It also looked for disks that are doubted wrongly. It killed all Kafka nodes, monitors and OSDs under load and started two of each: by process ID, frozen first, with their sidecars and shells, in new mount and PID namespaces, and after a sync.
In 17 trials on a starved machine the notes raised no doubt, and calls committed again after 9 to 17 s. Twice a monitor's check of its database did, as [L13](L13.md) tells. With the folder in `/dev/shm` taken by another user, the notes went to `/tmp`.
A third check only read the wait for Kafka's high watermarks, and found nothing. A clock that is set back only makes the note keep a length for longer.
A fourth check looked for needless doubts from Kafka's lines, and saw none in about 20 kills under load. It killed one, two and all brokers, also during their start, after a purge, just after a truncation, and with `/dev/shm` full.
No committed call was lost. After both truncations the note of lengths raised its doubt, as told under Cost, and commits waited for the third broker. A kill while the logger changes files was judged only by reading.
It found that each deleted cluster left up to 6 MB in `/dev/shm` for an hour or more, which soon fills that of a container. A broker's start now frees those lines (`a_start_frees_the_lines_of_other_nodes_that_have_stopped_and_are_gone`).
Three tests and a known bug's script now erase or restore the lines, as they do the other notes. The check found them as strict as before: no assertion changed, and each still tests the defence that it was written for.
