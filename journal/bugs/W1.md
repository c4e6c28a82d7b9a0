# W1: calls ran with an old time, and their timers ran early

**How it showed.** After a recovery that waited for the store, or behind a frozen hub, `now()` was 8 s old, and a timer of 8 s ran
after 0.2 s. All clocks were right.

**Cause.** Each worker reads its clock when it begins an epoch. A worker that began much later still added the calls that had come
meanwhile. It held them back only if it had already seen a frame of that epoch, and had begun an earlier epoch of the same view
long ago.

**Fix.** No worker can read its clock for an epoch before every worker has sent its last step of the epoch before. So each worker
knows how old the time can be, without any message. If that is over a second, it says so, and the epoch gets one more step in
which all send their clocks again. That step comes after every worker has taken its input.

**Test.** The scenario `time_of_a_late_call`. The simulator now checks that no epoch's time is over a second older than the moment
at which its last worker began it, and has a planted bug for that.

**Cost.** One more step in an epoch that follows a pause of over a second. The frames between workers have a new field.

**Attacked.** An independent check read the extra step, and ran the simulator's seeds with wrong clocks, including mixed seed
9102980, which had once failed on the time, though later changes may have altered its run. All passed.
The simulator's check had skipped both bounds for
empty epochs of a view that lacks machines, and now skips only the lower one.
