# B44: a purge asked a drained cluster for its erasures without end

**Found** as a lead by an independent check of the operator's tools, and reproduced by the test below.

**Seen.** During a `drain`, `purge` appended its erasures to the input again for each checkpoint.

**Cause.** It took a fresh checkpoint to show what its requests had left. But a drained cluster takes checkpoints and no input.

**Fix.** It waits until a cut has taken its last request before it looks again, and says what it waits for.

**Test.** `a_purge_asks_a_drained_cluster_for_each_erasure_only_once` in `testing/apps/editions`.

**Cost.** None.
