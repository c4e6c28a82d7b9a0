# L9: workers with different stores formed one cluster

**How it showed.** Two workers started a new cluster with different folders as their store. Calls committed and the log was trimmed. When one machine was lost, its partitions went with it.

**Cause.** Each worker claimed its own store, and a checkpoint was announced once every worker had stored its part anywhere.

**Fix.** In a view's first checkpoint, a worker reports its part only once it can see worker 0's in its own store. So such a checkpoint is never announced, and the log keeps everything since the last sound one. This also catches copies of one store.
A worker that cannot see what worker 0 has reported says so, and drains the cluster. A new log takes no input before its first checkpoint. The audit of [L8](L8.md) covers a store that changes during a view.

**Test.** `a_new_cluster_whose_workers_have_different_stores_commits_nothing` and `a_worker_with_a_copy_of_the_store_takes_nothing_along`, in `testing/apps/rogue/tests/containment/agreement.rs`.

**Cost.** A view's first checkpoint takes at least one more read. A new cluster answers its first call one checkpoint later.

**Attacked.** An independent check tried both tests on one busy core, and they passed. But they assumed that no worker is late or is evicted as slow, after which the other rightly runs alone. They now allow for that, and still fail on a commit by both workers or on a checkpoint that is split between the stores.
