# U19: a test of stored data relied on an upgrade that had given up

**Found** by a full run on a busy machine, in which `unfinished_work_ends_once_after_a_crash` waited in vain for its cluster.

**Seen.** The worker refused to replay another version's epochs, as the test expects, and `upgrade` ended with that reason. The worker was started again with `--accept-replay-through`, and waited for an upgrade.

**Cause.** The test did not run `upgrade` again. It passed while the first command's request was still valid when the worker came back.

**Fix.** It runs the command again if that has ended with this refusal, as an operator must. Its checks are the same.

**Test.** That test, and the others that open a crashed cluster on nodes started by hand.

**Cost.** None.
