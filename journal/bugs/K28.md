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

**Cost.** The last 320 MB of a disk hold no events, and take at most 40 MB of input a second.

**Still open.** Outputs that are too large for their cut are stored like input, so an epoch that has such outputs when input is refused may keep the checkpoint from coming.
A disk that something else fills completely still needs an operator, and so does a single smaller disk that its journal has filled. The lone log keeps no reserve.

A review found one more case, which is open too. If the journal holds more events than the disk has room to copy, it stays full, since no segment is freed until all are copied. Freeing one at a time would get through.

That review also saw a full log take calls only 33 s after the store had returned. From reading, the trim needs a second checkpoint, which waits for the idle gap of 30 s. This is open.
