# H64: reads in an outage of the store filled the workers' memory

**Found** by an independent check of recovery.

**Seen.** While the store was down and clients only read, every worker grew by about 1 GiB an hour, past its limit. A restarted worker grew as large again.

**Cause.** Each read needs an epoch, and a worker kept every cut after the newest checkpoint. The limits on unsaved work stop only input, and neither reads nor idle epochs. They did not count cuts either, although each can carry 32 KiB of outputs.

**Fix.**

- A cut without input, output or checkpoint changes no partition. Of a run of those, a worker keeps the first and the last, also while it catches up after a restart.
- The other cuts have a limit of their own, at which input stops. From a quarter of it on, outputs go beside the cuts.
- The log still has every cut, and a restarted worker reads them. So epochs become rarer as the cuts near their limit, or their number nears a million.

We first only slowed epochs down, from 16,384 on. That leaves the growth of idle epochs, and in the simulator reads were shed once the gap had grown, probably because time budgets count by epochs. So it is now the last resort.

**Test.** `blank_epochs_take_no_memory_and_every_other_cut_stays`, `epochs_become_rare_only_while_a_checkpoint_is_far_overdue`, and the simulator's `reads_in_a_long_outage_of_the_store_leave_the_room_for_cuts_to_the_calls`.

A real worker answered reads in 42,000 epochs while its store took no writes. In the last two of those three minutes it grew by 1.5 MiB, and by 58 MiB before the fix.

A review of the fix paused a worker under reads, and it panicked when it woke. Its standby was within a run of blank cuts, whose start a checkpoint then dropped, so the later cuts seemed lost.
That start now stays: `a_replica_within_a_run_of_blank_cuts_keeps_the_start_of_that_run`. Seed 521 of `five_hundred_more_seeds_keep_the_added_promises` failed in the same way, and now passes.

**Cost.** By arithmetic, steady reads take 25 ms after 45 minutes without a checkpoint, and 400 ms after a day. Slow functions then get `retry` sooner.

**Limits.** The log's disk grows by at least 2.5 cuts a second during the outage, and a restart has to read them. The cuts [stop before they fill it](K28.md).
