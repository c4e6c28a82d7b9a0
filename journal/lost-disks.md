# A replica that comes back with an empty or old disk

A node must come back from the same command line whatever became of its folder, and one replica's
disk may be lost on top of any number of crashes. Kafka and Ceph both take a replica's word for what
it has confirmed, so our launchers have to decide whether it may speak. Unless a VM is named, times
were taken on a machine shared with builds and other clusters.

Since this was written, a Kafka node no longer starts on its own word, and Ceph's disks are checked for damage. See
[L10](bugs/L10.md), [L11](bugs/L11.md), [L12](bugs/L12.md) and [L13](bugs/L13.md).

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

After a reboot or a move all three wait, and any one of them may be old.

**First: order them by time** (up to 55116e5). All but the one written to earliest started. If that is the old
disk, it is held back; if not, it stopped before the copy was taken. This needs no knowledge of anyone's
format, but it needs clocks. And Kafka's partitions do not compare logs, so the launchers also ran a
controller without its broker and ordered unclean elections, which cannot name their winner. We knew of
both holes, and then wrote tests for them:

| against those launchers | what the test saw |
|---|---|
| Kafka is moved after a clock jumped back | on all nine streams, a record that had been read was replaced |
| the OSDs are moved without their file times | a confirmed object was 404 |
| so are the monitors, and one is a mixture of two ages | a monitor died of an assertion, and no majority formed |
| Kafka is moved, and its longest replica is frozen | nothing for 90 s |

The last only stalls. To lose records the longer broker must be fenced within the milliseconds of an
election, while its controller still votes, and we did not stage that.

**Ordering by content instead** fails for Kafka and for the OSDs. They keep many logs, so each of two
honest disks may be the only one with some record, and each of the three may have an unconfirmed tail.
Then no disk is the least.

**Now nobody is found out.** Whatever was confirmed is still on one of three disks, so all three are
compared before any two confirm anything.

- **Kafka.** Each waiting launcher reads all three disks, and replaces every one of its logs with the best.
  After that no disk lacks anything, so it does not matter whom Kafka elects. The elections and the lone
  controller are gone. The third node may be running, and a broker without a majority answers nothing, so
  a small process beside each JVM lends out its files.
- **OSDs.** Ceph compares logs well; it only settles for two too soon. So the launchers raise `min_size` to 3,
  start all three, and lower it when all are complete. Starting them in one map epoch, by `noup`, would
  leave a hole if the good one died while they compared.
- **Monitors.** They have one log, so here the least is held back, by its last Paxos version.

It is more code, by about 600 lines without the tests. We had hoped for less.

Two mistakes were found by running it. A mended controller forgot that it had been the leader, was told
so by the node that still ran, and stopped; its own epoch is now ended. And an emptied node that was
mended under a new directory ID could not be elected, since its partitions named the old one, and Kafka
never tries again. It now takes the old ID, and so has its vote from the start.

A third we saw by reading, and it was the worst. A log counted up to its first gap, which is right for an old
copy laid over newer files. But a cluster copied over an earlier copy of itself has long-trimmed segments
and then a gap on all three disks, and mending would have kept only those. Kafka's list of epochs tells how
far the upper copy was trimmed, so that now decides; and with gaps on two disks, nothing is mended.

### The longer log is not enough

Replicas fork when a leader dies with records that nobody fetched. The branch with the later epoch
nearly always wins. But a third leader can revive the older branch, and Kafka then confirms those records
without writing one of its own. If that leader's disk is the old one, the three logs look exactly as they
would had the newer branch been confirmed. So a branch is given up only on proof: the other's high
watermark is past the fork, or the other has reached the last epoch in which anybody led.

The first alone would be simpler, but Kafka notes watermarks only every 5 s, and a power cut that takes
one machine after another leaves just such a fork. The second means reading three kinds of record in the
controllers' log. Without either proof the nodes wait for an operator.

We wrote that no run had got there, and then `an_empty_node_that_alone_may_lead_is_mended_first` did. The first node to be killed
had three records that nobody fetched. After all had crashed, Kafka made the wiped node the leader of a new epoch, in the very
batch that fenced it. So no disk had reached the last epoch, and the wiped node waited for good. Nothing was lost. But a leader
that is alone in sync can confirm nothing, so such an epoch no longer counts. With that, the disks of the failed run could be mended.
That leans on Kafka's not moving a high watermark with too few in sync, which we read in 4.4's code; check it when changing versions.
A snapshot of the controllers' log forgets that a leader was alone, so one taken before the mending can still leave it to an operator.

**Keep a copy, or discard it?** A copy of a running node, or one laid over newer files, may be no state
that a crash could leave, such as a log with a gap. So a copy that nobody needs is deleted and refilled.
Kafka's keeps its controller's log, because a new disk has no vote for a while. In a comparison, a Kafka log
counts up to a gap or a bad checksum, and a monitor with a gap counts as empty.

**A wrong guess.** We first let an emptied or copied OSD return as soon as one peer was complete, which
keeps the store alive with one good replica. But a peer that started under a comparison may be the old one,
and Ceph calls it complete. While one is on, it takes two.

## More than three OSDs

With eight OSDs, the store never returned from a power cut. Each waited until *exactly two* others were waiting. The
health check was wrong too: it wanted every placement group on every OSD, so a comparison could never have ended.

Making every OSD hold every object would have kept the rules, but spoils the benchmarks that need many OSDs. So the
same rules now count the copies of each placement group, and "all three" means all on the roster. `min_size` 3 then
still means that a group's own three OSDs have met, provided that no fourth takes the place of one. Ceph would arrange
that after ten minutes, or when an OSD's host name changes. Both are turned off, so a dead OSD's objects have two
copies until it is started again.

`five_osds_return_together_and_then_one_returns_empty` failed before, already at the health check. It uses copied
disks, and not a real power cut. Left open: a disk that forgets while groups are still moving to a new OSD, if all
then reboot and the one good copy is the last to start.

## Two intact disks, and no leader

Kill all three Kafka nodes and restart two: nothing committed until the third was back. Kafka lists the
replicas that hold every acknowledged record, but strikes off one that returns from a crash, which may
have lost its page cache. Only the dead node was left on the list.

The obvious cure is a process beside each JVM that elects the longer of two replicas. We did not build that.
An election cannot name its winner, so if the longer one is fenced at that moment, the shorter wins. And
"longer" is unsafe without care, since Kafka commits an old leader's records without writing one of its own.

But the seal already proves what Kafka doubts. A broker stays on the list if it names its previous
registration, which it reads from the mark of a clean shutdown. So the launcher supplies that mark,
and Kafka holds an ordinary, clean election. The same mark would also make it skip the repair
of its logs. Ours is therefore a named pipe that is gone once it has been read. That leans on the order
of two steps inside Kafka, so the test tears the logs' tails.

In `all_nodes_crash_and_two_go_on_without_the_leader`, appends paused for 10.5 s, and for 12.3 s when one
of the two was behind; 2 s of each are the test's own. Without the mark they had not resumed after 90 s.
In a whole cluster, with each node absent in turn, calls committed 6.4, 6.4 and 9.8 s after the restart.

Most of that is the JVM. With an archive of Kafka's classes, three nodes on an eight-core VM restarted in
3.6 and 3.9 s, against 5.6 and 5.3 s, on 5 to 6 s of processor time each instead of 9. Making it takes 12 s, so
the first node that serves does so in the background, and the first start does not wait for it.

## One damaged disk emptied the other two

At a load average of 280, that same test failed with `Kafka lost records: control ends at 1477, but was read up to 3493`. We
suspected a false alarm from a restarted leader's stale high watermark. The disks showed that the loss was real:

| time | node | from its log, or the controllers' |
|---|---|---|
| 29:11 | all | The control stream starts a new segment at offset 989. |
| 29:37 | all | Killed. The test appends half a batch to the **first** segment on nodes 0 and 2. |
| 29:59 | 0 | `Corruption found in segment 0, truncating to offset 989`, which also deletes the second segment. |
| 30:01 | 0 | Elected cleanly, because our mark had kept it on the list. |
| 30:22 | 1 | The only good replica returns: `Truncating test-control-0 to offset 989 below high watermark 3139`. |

Two things were wrong. **The test** meant to tear the end of the log, and the first segment was the end until
[purges](deletion.md) made topics start a new one every 30 s. Only a slow run lasts that long. No crash tears a closed
segment, so the test now tears the last one. Its timing, traffic and checks are the same.

**The launcher** vouched for a disk that Kafka was about to cut short. We had listed that as a limit, without seeing that
one bad bit on one disk then destroys the two good copies as well. Waiting for a new segment before the old tear lost records at the first
try, and so did flipping one bit, which is now `a_damaged_disk_makes_no_majority_with_a_node_that_is_behind`.

| | |
|---|---|
| Only withhold the mark from a damaged disk | Kafka still falls back on the last known leader, and the controllers' log stays unguarded. |
| Cut stray bytes from a closed segment | It would have passed the old test, and helps with no real damage. |
| Check every segment | A start would read a day of events. Rejected at first, and built later (below). |
| **Check what Kafka is about to reread, and treat a damaged disk as a copy** | Built. It waits for the other two, and is refilled or mended like any copy. |

Without a reboot, a crash can only leave a last batch that ends early, beyond the high watermark. Anything else is damage.

We also wanted mending to refuse a log that ends before any disk's high watermark, so that damage on two disks would always be loud. But
Kafka does not sync its own topic of consumers' offsets, so an ordinary power cut could then leave the nodes waiting for an operator.

### What that check missed

An independent check flipped one bit in a closed segment of each partition on one node. Where the segment lay before the recovery point, Kafka did not
notice and served it, and the workers stopped although two replicas were intact. So **a start now reads every segment**, also after a reboot, which only had the disk wait.
That took 1.2 to 1.4 s per GiB of 1 KiB batches from the page cache. Streams hold little, but events are kept for a day. We chose the slower start.

| what passed | what shows it now | what a kill can leave, and must still pass |
|---|---|---|
| A length that points past the file's end, in the last 5 s | The checksum matches at another length, or a whole batch with the next offset follows. | A torn batch whose records happen to contain that offset. |
| A base offset, which no checksum covers; a closed segment that is short or missing | Offsets have a gap. | A compacted topic. A follower's empty new segment, when it starts again after a trim. |
| A leader epoch, which no checksum covers | Kafka's list of epochs, which it writes before the batch. | A list that still names an abandoned epoch, beyond the high watermark. |
| A missing first or last segment | Its index is still there. | A segment that is renamed to `.deleted`, and an index that is not yet. |
| A missing folder | A checkpoint file names it, and the controllers' log has not deleted its topic. | A folder renamed to `-delete`, and notes that outlast it. |

Mending had two of the same holes. An epoch that damage had raised could overrule both good replicas, and a log without its first segment looked trimmed and could be
chosen. Both now count only up to the damage. And a disk that is discarded keeps its controllers' log only if that is undamaged.

The recovery points and the list of epochs also say how long a log should be. We do not use them for that, because Kafka rewrites both only after a truncation, so a kill can leave them too high.
The rules lean on the order of Kafka's steps. We read in 4.4's code that it writes the list at once and renames a segment before its index; check both when changing versions.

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

| `up --replicated` on an eight-core VM, until ready; two runs each | ordered by time | compared |
|---|---|---|
| the same folder again | 11.6, 12.0 s | 11.9, 11.7 s |
| after a reboot, simulated by changing the seals | 12.8, 13.5 s | 13.0, 13.3 s |
| the folder copied with `cp -r` | 16.6, 18.9 s | 12.9, 17.8 s |
| a reboot, and one Kafka node, OSD and monitor wiped | 17.4, 16.3 s | 18.4, 16.6 s |

Kafka serves after about half of that; the rest is Ceph. On the same VM we then did by hand what the tests
only simulate, under load, and afterwards sent every committed call again. No reply differed.

- Three power cuts that dropped unsynced writes: two with a replica behind, and one after which a replica
  was wiped. Ready after 13.3, 13.5 and 17.4 s; 481,860 replies.
- Each replica on an ext4 device of its own, and each device in turn rolled back to a snapshot while
  another replica was behind. Ready after 18.4, 17.6 and 18.0 s; 92,610 replies.

Both gave real new mounts. A real new boot ID remains untried.

No case that we know of loses a confirmed write while one disk at most has forgotten anything, and that
disk can show it. These are the ends of that:

- **A rollback that the seal cannot see** is believed: a virtual machine restored with its memory, a file
  system that rolls back while mounted, or one such as Btrfs that is rolled back and mounted again without
  a reboot. So is an operator who vouches for an old disk. Either can lose data if the only other replica
  that has it is away, or, in Kafka, by being elected.
- **Some losses leave no trace.** In Kafka, that is a log whose end is cut off, or whose last segment vanishes with its index, if no high watermark covers the lost records. Kafka notes those every 5 s,
  and never for the controllers' log. Likewise a folder that vanishes in its topic's first 5 s, and a first segment that vanishes with its index, which looks like a trim.
  Each can lose data if that node is elected. The launcher does not check the controllers' snapshots, and damage while a node runs is left to the readers' checksums until its next start.
  Ceph's launchers look for no damage. A monitor that was mixed from two ages goes unnoticed if all versions
  before the gap have since been trimmed.
- This protects only nodes started by our launchers. A user's own Kafka and Ceph have the same weakness.

And these cost time:

- A rebooted replica cannot stand in for a dead one: with one of each, nothing is served until the dead
  one is back, if only with an empty disk. An operator can [vouch](../docs/operations/deploying-reference.md#replacing-a-replicas-disk) for it.
  That is also the way out if a Kafka node reboots in the seconds before another's new disk has its vote.
- A broker's note of its registration is not synced. If a power cut takes it, a partition that the third
  node led last waits for that node.
- Mending copies all of a node's logs, even from itself. They hold a few seconds of calls, unless the
  store was away; we have not timed it with gigabytes.
- The store stalls if an OSD fails before the comparison has ended.
- With two clusters on the eight cores, at a load average near 70, a move took 41 s, of which 26 were the JVMs'.
- One failure is unexplained. At a load average over 160, `all_nodes_crash_and_the_leader_returns_empty`
  ran out of patience, though Kafka's own records show the node in sync and voting for the last 35 s. It
  passed nine more runs, and now says which of its questions failed.
