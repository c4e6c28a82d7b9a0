# U10: commits stop for seconds after the store returns

**How it showed.** One run of `chaos --replicated --workers 8 --rate 250k --fault store-down --seed 187490297` served calls through the outage, and then
reported a gap of 4.3 s after the store was back. It refused 563,000 calls. Every answer was right.

**Reproduction.** That command refused at most 12 calls in [six more runs](costs.md#the-store-is-down-for-20-s), because its load usually ends before the store serves again.
A longer load shows the bug. Start the first command, and the second once the cluster is up. Close the second's input when the first reports its first trial.

    larkspur chaos --replicated --workers 8 --rate 200 --fans 1k --dir DIR --fault nothing,store-down,nothing,nothing,nothing
    larkspur bench sale --dir DIR --rate 250k --duration 45s --seed 187490297 --timeline 100ms --start-on-input

The OSDs are killed 4 s into the load, and started again at 24 s. These runs took turns on a quiet machine with 32 cores. The load's check passed in all of them.
At most 7 calls were refused during the outage. Times are seconds into the load.

| commit | first late checkpoints stored | next ones stored | no commits | longest gap | calls refused |
|---|---|---|---|--:|--:|
| 3d6868b | 35 | 37 | 32.1 to 34.4, 35.1 to 37.0 | 2.4 s | 1,922,268 |
| 3d6868b | 31 to 34 | 37 | 36.6 to 37.1 | 0.6 s | 6 |
| 3d6868b | 30 to 31 | 32 to 35 | | 0.05 s | 2 |
| 4561f66 | 34 to 35 | 37 | 32.6 to 34.9, 35.5 to 37.4 | 2.4 s | 1,824,870 |
| 4561f66 | 35 | 37 to 38 | 33.7 to 34.6, 35.1 to 37.2 | 2.2 s | 7 |
| 4561f66 | 35, on four workers | 37 to 45 | 33.7 to 35.1, and from 35.6 | 10.4 s | 2,712,764 |

In the last run the workers also entered new views from 39 s on, although nothing had harmed one. We did not keep the reason for the first of them.
Commits resumed only after the load had ended, and the slowest call took 29.6 s.

**Cause.** There are two gaps, and then the new views.

- The first gap is the outage itself. The bundled Ceph takes its first write 9 to 13 s after its OSDs are started, of which about 3 s are [the check of their disks](L13.md).
  So an outage of 20 s lasts for about 30, and input stops at [the limit of 20 s of running time](../../docs/guide/guarantees-reference.md#when-the-store-is-down).
- Once the store had taken the checkpoint that waited for it, the next one held the whole outage, 50 MB on each worker. That alone was over the limit, so input stopped again for the 3 s that it took.
- No worker was evicted in six more runs without another fault. But when we froze one worker during that checkpoint, a healthy one was evicted 1.8 s later for `LostLog`, and commits all but stopped for 15 s.
  It was the frozen worker's backup. A worker encoded its redo logs before its heartbeats showed the new view, and a member that stays in an old view for 1.5 s counts as having lost the log.
- One or two workers whose probes a returning store answered 3 s late would be evicted too, for `LostStore`. Only a test has shown that. We do not know what caused the first view of the run above.

**Fix.** After a checkpoint that was long overdue, input goes on for 5 s of running time while the next one is saved. A worker reports a new view before it encodes its redo logs.
Until the store has taken two checkpoints after an outage, a failed probe counts as the store's trouble. A worker that still cannot write is evicted once it has held up a checkpoint for 13 s.

These runs took turns on a quiet machine, with the load above for 50 s or more. The check passed in all of them. "After" lacks the earlier report of a new view.

| | commit 40d9e87 | after |
|---|---|---|
| 20 s: longest gap | 4.3, 2.4, 2.8, 2.7 s | 2.9, 2.9, 1.1, 3.4 s |
| 20 s: second gap, while the store served | 1.1, 1.5, 1.8, 2.0 s | none |
| 20 s: calls refused, of 12.5 million | 3.3, 1.8, 1.7, 1.7 million | 8, 7, 5, 1.1 million |
| 30 s: longest gap | 14.6 s | 11.1 s |
| 20 s, then a frozen worker: later gaps | 4.5 and 3.6 s | 3.2, 2.6 and 0.5 s |
| 30 s, then a frozen worker: later gaps | 4.3 and 3.6 s | 0.7, 2.2 and 0.5 s |

In each run after the fix, commits resumed within 1 s of the first write that worker 0 got through.

**Test.** The scenario `the_store_returns`, and `a_store_that_catches_up_after_an_outage_may_answer_a_few_workers_late`. Twelve of the workers' scenarios fail if a worker begins a view's first step before it has reported that view.
No run has confirmed that the earlier report prevents that eviction.

**Cost.** The unsaved epochs can take 25 s instead of 20, if the store fails again at once. A worker for which alone the store does not return is evicted after 15 s instead of 3.

**Limits.** Calls are still refused while an outage outlasts the limits, and until the cluster has worked off its clients' retries. Input does wait for the large checkpoint if the limit on unsaved bytes was reached, or that of [H38](H38.md).
The new views of the worst run are not explained, and did not come again. Such a view costs one recovery. No run has missed the 30 s, before or after the fix.

**Attacked.** An independent check found that the test of the earlier report passed without it, since a worker that is alone on its machine sends nothing in a step's first hop. That test is mended.
In the scenario `workers_are_lost_as_the_store_returns`, all workers are lost during the extra time, and no call is run again. By reading: the limit of H38 applies throughout, and further outages cannot add to the 25 s.
In 20 simulated runs the store returned for all but one to five of six workers, whose requests failed or hung, and in half of them one also lost the log. Checkpoints resumed within 15 s, or 22 s with that second fault.
The run that still refused 1.1 million calls breaks no promise: its outage had outlasted the limit, and commits resumed within a second of the store's return. The check repeated no run at peak load.
