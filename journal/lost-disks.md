# A replica that comes back with an empty or old disk

A node must come back from the same command line whatever became of its folder, and one replica's
disk may be lost on top of any number of crashes. Kafka and Ceph both take a replica's word for what
it has confirmed, so our launchers have to decide whether it may speak. All times were taken on a
machine shared with builds and other clusters, at a load average of 70 to 100 on 32 cores.

## New cluster, or new disk?

Formatting a wiped Kafka node as a founder again lost the topic and crashed the other two. The folder
cannot say which case it is in, and a marker kept beside it would be lost with the machine. So the
peers say. Empty nodes announce themselves, and found a cluster only when all three are empty at
once. Otherwise the node waits until both peers serve, and joins under a new directory ID. Kafka's
own `controller.quorum.auto.join.enable` then swaps it for its old self among the voters. Wiping all
three in turn under appends loses nothing.

That test later hung once. The new node was in sync for every partition less than a second after it
started, before it had its vote, and the test took that for healed and killed the controllers' leader.
One voter of three was left, which no protocol survives. So "caught up" now includes the vote, in the
tests and in `chaos`. We could hide the second by starting a wiped node as a controller alone until it
votes, but that costs another start of the JVM, and so lengthens the time with two copies.

## Two first attempts, each with a hole

**Kafka.** We expected `unclean.leader.election.enable=false` to cover old disks. It does not. Once
every in-sync replica has crashed, Kafka falls back on the last known leader without comparing logs,
and has the others cut theirs to match. We found no setting that turns this off. So at every start the
launchers compared record counts, and the one with the fewest went last. But with one peer silent a
node started anyway, or there would have been no majority; and one that had long been down could have
fewer records than an old disk.

**Ceph.** Each start of an OSD was counted on its disk and by the monitors, and a disk that was behind
was treated as empty. But a copy taken since the last start has the right count. Monitors had no guard.

One scenario breaks all of it: a replica misses some writes, a second forgets them, and the third is
away. Against those launchers:

| the replica that forgot | what the test saw |
|---|---|
| a Kafka node | a partition that had been read up to offset 555 ended at 447, and a topic was gone |
| an OSD | a confirmed object could not be read, even with the third back |
| a monitor | a majority denied a value that had been committed |

The peers cannot tell this from two crashes and one restart, after which commits must resume. The
messages are the same. So the knowledge has to come from the disk.

## A disk can prove that it is not a copy

We had considered inode numbers and dropped them: they miss a snapshot of the device, and misfire when
a whole cluster is moved. Both objections fall once a failed proof means "wait" and not "wipe".

The proof is a file's change time, which no copy can carry along, even one laid over the same inode.
A snapshot of the device does keep it, but cannot be put back without a new mount or a reboot, so the
seal names both. Mount IDs would not do, since they differ in each namespace; the file system's entry
in `/sys/fs` is the same in all. `rsync`, and renaming an original back, leave the stamp alone, but they
leave a change time later than the modification time, which appending never does.

A disk with a proof starts at once. Any other waits until **both other replicas hold everything**, and
then what it forgot cannot matter. For a monitor that is one write that succeeds without it. For Kafka
it is both peers in sync for every partition and current among the voters. For an OSD it is every
placement group clean. The counts of records and of starts are gone.

## When no disk can prove anything

After a reboot or a move all three wait. They compare when each was last written, and all but the
earliest start. If the old disk is the earliest, it is held back. If it is not, the one held back stopped
before the copy was taken, so whatever the copy lacks is on the third, its only possible partner. This
needs no knowledge of anyone's format, and so serves for all three daemons.

Ceph and Kafka's controllers then compare their logs. Kafka's partitions do not, so the later of the two
starts whole, and the earlier runs only its controller until the other leads wherever it has more.
Without that step, `a_cluster_is_moved_with_one_disk_old_and_one_behind` lost records in two runs of three.

**A wrong guess.** We first let an emptied or copied OSD return as soon as one peer was complete, which
keeps the store alive with one good replica. But a peer that started on a comparison may be the old one,
and Ceph calls it complete. The monitors now note that there is such a doubt until two have met.

**Keep a copy, or discard it?** A copy of a running node, or one laid over newer files, may be no state
that a crash could leave, such as a log with a gap. So a copy that nobody needs is deleted and refilled.
Kafka's keeps its controller's log, because a new disk has no vote for a while. A disk that was only
rebooted is kept whole.

**A comparison that compared nothing.** We took the epoch in a broker's answer to `ListOffsets` for that of
its last record. It is the partition's current one. So two running brokers were compared by offset alone,
and a running one always beat the files of a waiting one. No test had caught it; we saw it in Kafka's
bytecode. The epoch now comes from `Fetch`, which tells even on a follower where an epoch ends.

## Two intact disks, and no leader

Kill all three Kafka nodes and restart two: nothing committed until the third was back. Kafka lists the
replicas that hold every acknowledged record, but strikes off one that returns from a crash, which may
have lost its page cache. Only the dead node was left on the list.

The obvious cure is a process beside each JVM that elects the longer of two replicas. We did not build it.
An election cannot name its winner, so if the longer one is fenced at that moment, the shorter wins. And
"longer" is unsafe without care, since Kafka commits an old leader's records without writing one of its own.

But the seal already proves what Kafka doubts. A broker stays on the list if it names its previous
registration, which it reads from the mark of a clean shutdown. So the launcher supplies that mark for an
intact disk, and Kafka holds an ordinary, clean election. The same mark would also make it skip the repair
of its logs. Ours is therefore a named pipe that is gone once it has been read. That leans on the order
of two steps inside Kafka, so the test tears the logs' tails.

In `all_nodes_crash_and_two_go_on_without_the_leader`, appends paused for 10.5 s, and for 12.3 s when one
of the two was behind; 2 s of each are the test's own. Without the mark they had not resumed after 90 s.
In a whole cluster, with each node absent in turn, calls committed 6.4, 6.4 and 9.8 s after the restart.

## The readers' own check

A reader stopped its node as soon as Kafka's log was shorter than what it had read. The first run of
`old-disk-log-no-witness` killed every worker and coordinator that way, though nothing was lost: the
replica that was behind had been the leader, and woke with nobody to depose it. Such a log stands still.
So a reader now waits, and stops only if the short log keeps growing, or if the last record that it read
is a different one when the log is long enough again. In two runs after that, nothing committed while
the good replica was frozen, and commits resumed about 3 s after its thaw.

## The embedded log

It has no peer to ask, and from an old copy it went on silently, putting new records at offsets that
workers had read. Now each client says how far it has seen every stream when it connects. If that is
beyond the end, the log refuses everyone, and records that in its folder, since the workers that stop
are replaced by ones that have seen nothing.

## What it costs, and what is left

| `up --replicated`, one run each | until ready |
|---|---|
| the same folder again | 11.5 s |
| after a reboot, simulated by changing the seals | 12.9 s |
| the folder copied with `cp -r` | 19.3 s |
| a reboot, and one Kafka node, OSD and monitor wiped | 31.1 s |

- A rebooted replica cannot stand in for a dead one: with one of each, nothing is served until the dead
  one is back, if only with an empty disk. An operator can [vouch](../docs/deploying.md#replacing-a-replicas-disk) for it.
  That is also the way out if a Kafka node reboots in the seconds before another's new disk has its vote.
- Two Kafka nodes go on without the third after a crash of all only if their disks are intact. If they were
  rebooted or vouched for, a partition that the third led last waits for it.
- For such disks the launchers do order elections, with the two risks named above.
- An intact disk is taken at its word, so Kafka no longer doubts one whose files rotted while it was down.
- The pipe's writer stays in the process table as a zombie until the JVM ends.
- Among disks that all lack a proof, the order rests on clocks: the times in Kafka's records, and those
  of Ceph's files. A move that drops file times, with one disk old and another behind, can still lose data.
- The seal does not see a virtual machine restored with its memory, or a file system that rolls back
  while mounted. Real reboots and device snapshots were not tested.
- This protects only nodes started by our launchers. A user's own Kafka and Ceph have the same weakness.
- One failure is unexplained. At a load average over 160, `all_nodes_crash_and_the_leader_returns_empty`
  ran out of patience, though Kafka's own records show the node in sync and voting for the last 35 s. It
  passed nine more runs, and now says which of its questions failed.
