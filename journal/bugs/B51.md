# B51: a woken worker reported a lost checkpoint

**Found** by an independent check of the core, as [a lead](leads-cluster.md).

**Seen.** A worker that woke from a pause logged that no worker could recover, and counted damage in its metrics.

**Cause.** Its audit ended before it had read the view that evicted it, and that view had cleaned its checkpoint away. A scrub could do the same. The worker also kept the failure, and would have stopped input when it rejoined, until its next audit.

**Fix.** An audit or a scrub that finds damage first asks the log for its end, and waits until the worker has read that far. If the view is over, nothing is reported.

**Test.** `a_worker_that_wakes_in_its_audit_reports_no_loss`.

**Cost.** A real loss is reported one request later, or 20 s later if the log does not answer.

At first that wait was 4 s, which a busy machine could use up. With the log silent for 6 s instead of one, the test then failed twice in two runs, and now passed twice.

**Limits.** A woken worker that cannot reach the log for those 20 s still gives the false alarm.
