# B73: the audit did not log lost replies after it had stopped the cluster

**Found** by `a_cluster_recovers_without_its_objects_and_then_without_its_mirrors`, which failed in 2 of 9 runs on a busy machine.

**Seen.** Objects with rows and old replies were lost. Worker 0 logged `no worker could recover`, and then `a whole checkpoint again` once the rows were saved from memory. It never logged that the replies were still lost. Their IDs rightly got `retry`, and each such call did name the object.

**Cause.** An audit's finding was logged only if its text was new. That text names one object and counts the others, so it can be the same before and after the rows are saved. It would also have hidden a stop that followed a harmless loss of the same objects.
The scrub usually mends the rows from their mirrors before the first audit, so the test rarely met that.

**Fix.** A finding is also new if it has begun or ceased to stop a recovery.

**Test.** `a_loss_is_logged_once_and_again_when_its_harm_changes`. With each scrub delayed at random by up to 1.5 to 3.5 s, the first test failed in 7 of 25 runs without the fix, each time with those two equal findings, and in none of 47 with it. That test is unchanged.

**Cost.** None.
