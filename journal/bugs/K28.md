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
- A follower checks its room before it stores a snapshot's records. That has no test.

The tests are `cuts_that_fill_most_of_the_disks_are_not_copied_into_the_rest` and `a_journal_with_more_events_than_there_is_room_to_copy_is_freed`.

**Cost.** The last 320 MB of a disk hold no events, and take at most 40 MB a second. The last 160 MB hold no input.

**Still open.** Cuts are never refused, so in [a long enough outage of the store](H64.md) they fill the reserve, and no trim fits.
A review of the fix showed that timers do so, since they need no input: at 24 MB/s, disks of 700 MiB were full 12 s after input had stopped. fb3f8a36 fails too. `testing/known-bugs/timers-fill-the-log.py` shows it. Workers would have to stop making cuts with outputs while the log refuses input.
That review also killed a follower during an outage, with 644 MB of journal on a disk of 1 GiB. It then could not catch up, and logged nothing, because its obsolete journal is freed only after the snapshot is installed. That has no test.
A disk that something else fills completely needs an operator too, and so does a single smaller disk that its journal has filled. The lone log keeps no reserve.

Outputs that are too large for their cut are refused like input, which may keep the checkpoint from coming. They need a request of their own.
A full log also takes calls only some 30 s after the store has returned, since the trim needs a second checkpoint, and the cluster looks idle.
