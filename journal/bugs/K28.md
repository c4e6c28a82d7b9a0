# K28: a log that had filled two disks could not trim itself free

**Found** in the guide, which admitted it.

**Seen.** Nothing committed until an operator made room.

**Cause.** A trim is an entry of the journal, and follows a cut, which is one too.

**Fix.** The leader looks at the disks every second, and counts down in between. Unless two of them keep 320 MB free, it refuses events, and below 40 MB input too. Control records and trims always pass.
Meanwhile it has the journals emptied, and no replica spends its last 80 MB on copies. These figures shrink on a disk of under 640 MB.
Copies and input at first raced for the same space, and the test once filled the disks. So a copy now counts its own size, and a short disk takes only 40 MB between two looks.
A trim needs no free block any more, and a follower applies a snapshot's trims before it copies anything.
A spare file to delete in need was rejected, because waiting input would take its space first.

**Test.** `a_log_that_has_filled_its_disks_trims_them_free`. We also filled three file systems of 200 MB and of 1 GB with events under a whole cluster, and `purge --events` freed them. Three of 300 MB that input had filled took calls again after the next checkpoint.

**That fix could itself fill the disks.** An independent check of the log took the store away for a minute under load, on disks of 1 GiB, and nothing committed again. Cuts carry outputs, so they were most of the journal.
Emptying it copied all of them before it freed a segment, and copies of control records were exempt from every check. A review had found the same for a journal with more events than there was room to copy.

- The journal is now emptied one segment at a time, and what has been emptied is deleted even if the next segment fails.
- No copy begins unless all of it fits. One with many records of streams must leave 160 MB, since a checkpoint will trim those anyway.
- Input stops at 160 MB, so that one segment of events still fits. Control records count towards that. Small disks get smaller segments.
- A follower checks its room before it stores a snapshot's records: `a_snapshot_that_does_not_fit_leaves_room_for_the_trims`.

The tests are `cuts_that_fill_most_of_the_disks_are_not_copied_into_the_rest` and `a_journal_with_more_events_than_there_is_room_to_copy_is_freed`.

**Timers still filled the disks.** Cuts were never refused, and timers need no input. A review of the fix showed disks of 700 MiB full 12 s after input had stopped. [Idle cuts](H64.md) would do the same in days.
The lone log kept no reserve, and a full cluster looked idle, so it waited 30 s for the checkpoint that its trim needed.

The rule is now that each kind of record leaves room for those that lead to a trim, on the lone log too (`crates/log/src/embedded/room.rs`). The log tells every worker what is left.

| below | the log | the workers |
|---|---|---|
| 320 MB | refuses events | |
| 210 MB | refuses input, from 200 MB | start no call or timer, send back the calls in the log, and take a checkpoint whenever a trim waits for one |
| 160 MB | refuses the cuts and outputs of epochs that have started work | end the view if that happens, which rolls those epochs back |
| 140 MB | | run only the epochs that take or announce a checkpoint |

So the log stops growing, and a segment's copy still fits. These were weighed and rejected:

- *Refusing all cuts but a checkpoint's.* Cuts form a chain, so the checkpoint's would wait behind a refused one.
- *Only telling the workers.* Each may have 64 MB of outputs on their way by then.
- *Letting outputs use the whole reserve.* That was built, and has the same flaw.
- *Leaving the calls in the log.* A shard is trimmed only behind what an epoch has taken, so a backlog would keep the log full.

That showed one more leak: outputs in a shard were trimmed only after a later call, which timers do not bring. Any epoch now moves a shard's end past them.

The tests are `a_cluster_stops_before_it_has_filled_its_log_and_goes_on_when_the_store_is_back`, `outputs_cannot_take_the_room_that_a_checkpoint_needs`, `a_lone_log_keeps_the_room_that_a_checkpoint_needs`,
and the transcripts `trimming_a_full_log`, `refused_epoch` and `trimming_outputs_without_input`. The simulator's log has no limit.

**A follower could not catch up.** That review also killed a follower during an outage, with 644 MB of journal on a disk of 1 GiB. The leader's snapshot did not fit beside that journal, which was freed only afterwards, and nothing was logged.
A follower now takes the snapshot's trims first, since they are committed, and empties its journal while it copies. It warns if a copy fails. The test is `a_follower_whose_old_journal_leaves_no_room_for_a_snapshot_catches_up`.

**Cost.** The last 320 MB of a disk hold no events, and take at most 40 MB of input a second. The last 200 MB hold no input. Reads wait for the store too once under 140 MB are left.
Each worker has one more connection to the log, and the protocol is 8.

**Limits.** The last 140 MB are shared by what cannot be refused: calls that were deferred, a few kB for each failed worker, and the records of operators' commands.
A disk that something else fills completely needs an operator. So does a single smaller disk that its journal has filled, while the other two go on. Kafka does not tell its free space.
