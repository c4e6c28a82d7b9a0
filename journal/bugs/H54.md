# H54: a slow call was shed for a healthy checkpoint, each time that it came

**How it showed.** One of 90,000 mixed seeds of the simulator failed with "commits did not resume": `trace 6270806 --poison`. The last commit was at 33.4 s, and the check ended the run at 63.5 s.
Epochs, cuts and checkpoints went on all that time. Beside the quarantined poison there was only one call, and it got `retry` on each of its 20 tries.

**Cause.** It was the limit on slow work from [H38](H38.md), and had nothing to do with the poison. That seed has no redo logs, and a limit of 1.7 ms where a real cluster has 6.7 s.
The call needs four epochs, and its own runs in the first ones passed the limit. A checkpoint was then taken, and while a worker saves that, an epoch sheds all calls, the deferred ones too.
The epoch should first wait up to a second for the snapshot. But that wait was only set up by an epoch with slow work, and the epoch of the checkpoint had none. So the call was shed although the store was healthy, and each try went the same way.

In a real cluster it takes over 6.7 s of slow work that no redo log covers. A call would starve only if that happened anew during each of its tries.

**Fix.** An epoch that takes a checkpoint and leaves deferred calls sets up the wait too. Shedding can begin only with more slow work or with a new snapshot, so the wait now comes first in both cases.

**Test.** `a_slow_call_that_needs_several_epochs_is_not_shed_for_a_healthy_checkpoint`, in `testing/sim/tests/seeds.rs`. The fix changes that run before the call is sent. So we also
turned the fix on only after the call's first `retry`. The run was the same until the second try, which then committed.

**Cost.** While the limit is passed and calls are deferred, one more epoch for each checkpoint can wait up to a second.

**Limits.** If the store takes over a second for the snapshot, the calls are still shed, as H38 intends.

**Attacked.** An independent check read the fix, and ran nothing. An ordinary checkpoint adds no wait, and the workers still decide on shedding together.
