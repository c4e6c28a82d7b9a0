# H98: a starved store got nearly all workers evicted

**Found** in [a run with 24 workers](../partly-slow-store.md#with-24-workers), whose S3 left requests unanswered after a crash. It is the part of [K65](unexplained.md) in which a cluster shrinks.

**Seen.** Nine evictions took the cluster from 24 workers to 2, and the logs did not say on what evidence. They now do. We then let a store serve and fail each of 24 recovering workers for random stretches, in the coordinators' tests.

| mean seconds served, and failed | views in ten minutes, before | fewest members | views, after | fewest members |
|---|--:|--:|--:|--:|
| 3, 3 | 153 | 1 | 0 | 24 |
| 10, 10 | 156 | 1 | 1 | 22 |
| 30, 5 | 79 | 1 | 0 | 24 |
| 5, 30 | 171 | 1 | 2 | 9 |

**Cause.** A recovery that waits for a worker without the store is a stall. The timeouts of stalls shrink with each eviction until a cut comes, so that several faults fit into 30 s. No cut came, so they fell from 6 s to 0.48 s.
Any worker that had been served for that long was then a witness against the rest.

**Fix.** A store counts as flaky while workers lose it just after others have regained it. Neither an outage nor a worker's own fault looks like that. No symptom of the store then counts before it has lasted 24 s,
and each eviction makes that four times as long, until a checkpoint completes.

A limit on the number of such evictions would be simpler. But tests demand that several broken workers go in turn, and that the last one with the store takes over.

**Test.** `a_store_that_fails_each_worker_for_seconds_costs_at_most_one_eviction` and `a_worker_that_has_lost_such_a_store_for_good_still_goes`.
[On real processes](../partly-slow-store.md#with-24-workers-on-quiet-cores), a minute of such a store took the cluster down to one worker twice before the fix, and evicted nobody after it.

**Cost.** While the store is flaky, a worker that has really lost it goes after 24 s instead of 1.5 to 6 s.

**Still open.** A second such worker, before any checkpoint, stays for 96 s, or until 18 s after the store is well. `a_second_worker_that_loses_such_a_store_goes_within_30_seconds` is expected to fail.
In its first 30 s nothing tells it from the workers of the table's second row. And a store that fails most workers for over 24 s still gets those evicted once, as [K48](K48.md) explains.
