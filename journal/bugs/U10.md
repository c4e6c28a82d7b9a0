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

**Cause.** Not confirmed. Each gap ends at about the time that the workers store a late checkpoint. There is no gap in the run whose store came back first.
That fits [the limit of 20 s on the running time of unsaved epochs](../../docs/guide/guarantees.md), or the lower one of [H38](H38.md): input waits until checkpoints have caught up.
We did not record which limit, if any, was reached. The first gaps began 28 to 33 s after the outage did.
It would also explain why 4561f66 stalls more often, since its store seems to return [a few seconds later](costs.md#the-store-is-down-for-20-s). It does not explain the new views.

**Fix.** None was attempted.

**Test.** None. The commands above need Kafka, Ceph and a whole machine.

**Cost.** None.

**Still open.** After an outage of the store at peak load, commits can stop for 10 s and millions of calls can be refused, while the store is already returning.
We saw no gap near 30 s. But the longest one ended only after its load had, so we have not shown that it stays under 30 s if the load goes on.
