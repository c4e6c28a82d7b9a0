# B63: `up` waited in vain for the replicas of a crashed folder of fb3f8a36

**Found** by an independent check of the fix for [H101](H101.md), on real processes.

**Seen.** While the old program recovered, `up` waited 20 s for its three log replicas, and warned that they spoke another protocol. The folder opened after 71 to 73 s.

**Cause.** `up` asked those replicas over its own connections. The fix for [H78](H78.md) had changed that only for the drain.

**Fix.** A run that only recovers leaves that check out. It ends with a drain, which needs a working log, and the next run waits for all three replicas.

**Test.** `a_run_that_only_recovers_does_not_wait_for_replicas_that_may_be_of_another_release` covers the choice of checks, and fails without the fix. No test runs the whole case, which needs the old program.
By hand, the folder opened after 59 s on a busy machine, with all 2,000 replies.

**Cost.** None.
