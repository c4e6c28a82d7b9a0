# B59: one lost object made a backup read 2,000 times its size

**Found** by an independent check on real processes.

**Seen.** One object of 0.55 MB was zeroed, in a store of 2.8 MB. A backup then read 1.2 GiB and took 93 s, instead of 10 MiB and 1 s.

**Cause.** The fix for [H102](H102.md) read each of the object's thousand segments by itself. Each read searched the object's tail for parity, and opened the mirror again.

**Fix.** `backup/remains.rs` reads the object with its parity once, and then its mirror once. It takes each segment from the first copy in which that is intact.

**Test.** `a_backup_does_not_read_a_damaged_object_again_for_each_segment` made 3,214 reads without the fix, and allows 100. On real processes, the backup of the first case now takes 2 s.

**Cost.** The backup holds that object in memory twice. A follower still reads it a few times in each round.
