# One failure detector

## The problem

There were two detectors, one for [probes](suspicion.md) and one for [stalls](bugs/H1.md), with 18 reasons. Each reason had its own timeout, and its own way to ask
whether the others had the same fault. Nearly all asked about one moment: does *some* worker pass now? On a flaky store some worker always does, so [92 of 94 were evicted](bugs/H55.md).
We had met that mistake [on a starved machine](failure-detection.md#evictions-that-do-not-help), and had answered it only with a backoff.

## Witnesses

Probes, waits and saves now only list symptoms. There are five faults: dead, silent, blocking, too small and slow. One rule judges them all. Time counts against a member only while
it fails throughout and the same other workers, its *witnesses*, do not. We weighed these rules on paper:

| a member is blamed while | why not |
|---|---|
| most workers pass at each moment | With 60% of requests failing, four workers in five still pass one of their last three probes. And three of five without the store [must go](bugs/H5.md). |
| one worker has passed without a break | Among 96 somebody is lucky for 1.5 s. |
| half have passed without a break | A log that is a little late for everyone would hide a worker that has lost it, while nothing commits. |
| **half have never failed for over an eighth as long** | Chosen. A real fault grows without bound and chance does not, so it needs no rate of errors as a threshold. |

Fewer witnesses need a longer time in proportion, up to 24 s for one. Without that limit, one healthy worker of 96 would wait for minutes, and commits must resume in 30 s.

That rule alone was not enough for the short timeouts, which cover only six to nine probes. The table counts the runs, of 100, that evicted anybody in 200 rounds of probes.
The service failed 20, 40, 60, 80 or 95% of the rounds of each worker, in 20 runs each. This is the coordinators' test rig, which hides single missed probes, and had no checkpoint in flight.

| | store: 2, 3, 4, 8 workers | log: 2, 3, 4, 8 workers |
|---|---|---|
| a short timeout needs witnesses that missed nothing meanwhile | 40, 17, 13, 14 | 6, 0, 2, 0 |
| and that have failed at most once in 12 s | 13, 3, 2, 4 | 1, 0, 0, 0 |
| **and for the store, seven workers in eight must be such witnesses** | **12, 1, 1, 1** | **1, 0, 1, 0** |

So the rule is sound for a long fault, and only likely to be right in the first seconds. One worker that misses six probes while the others miss none cannot be told from a real cut, which must go in 3.3 s.
The last row also stopped counting a worker that had not yet read a new view as failing. With that mistake, two evictions in a row left no witnesses for a third.

An upload or a load can be held up by one request and its retry, which says little. So those symptoms count only from 12 s after any other worker's last trouble with the store.

## What went

- The alarms and their factors. A failed probe has a short timeout and a long one. It gets the long one once others have twice failed and recovered.
- The count of late checkpoints after an outage of the store, and the extra time after one of the log. Both follow from the witnesses' histories.
- The estimate of the store's rate, and its limit of two minutes. See [H2](bugs/H2.md).
- The table of timeouts, with 11 rows of three numbers. Every long timeout is now a multiple of one value, 6 s. The other values of detection went from 40 to 29, and those of views from 30 to 25.
  We had aimed to halve those too. Merging more would have tied together values that are equal only by chance.

Noise and the shrinking timeouts of stalls stay. Each has tests that no simpler rule of ours passed on paper. The code did not get shorter.

## Room

An evicted worker drops its partitions, so an eviction can turn a slow cluster into one that cannot start. Members now report the size of what they hold, and all workers their memory.
The size is an estimate, so the two kinds of mistake get different margins. A worker that still commits stays unless the state fits in half of each survivor's memory.
One that stops commits or checkpoints stays only if the state exceeds all the memory that is left, spares included, since a pessimistic guess would stop the cluster for nothing. A dead worker always goes.

## The independent check

It compared the new rules with the old reasons, and looked for every excuse that has no end. Three left a faulty worker in the view for ever. Each has a test in the coordinators' rig, which failed before its fix.

| the fault | why the worker stayed | now |
|---|---|---|
| One worker loses the store, and the state would fill over half of the others' memory. | It "still commits". But no checkpoint completes, so in the end all calls are refused, as in [H2](bugs/H2.md). | Once a checkpoint waits for it, it has the margin of a worker that stops commits. |
| One worker's load hangs, and any other loses the store for 2 s in every 20. | Each such moment restarted its time. Among 96 workers, somebody always has one. | Over an eighth of the workers must have had trouble, and that adds at most 48 s, which is over four timeouts of a small request. |
| All large writes hang for a while, and then only one worker's. | Each member made one large test for a checkpoint, and that checkpoint never ended. The deleted limit of two minutes had covered this. | A failed test is repeated after 100 s. The new test has the old limit. |

The two tests that used to expect an eviction for a store that is slow for all were wrong, but their replacements had lost that last case.

Witnesses were also compared only from the suspect's third missed probe of the store, so one that had missed the first two counted as spotless. They are now compared from its last answer.
In 100 new runs of 40 rounds for each size, the runs with an eviction went from 7, 2, 0 and 1 to 4, 1, 0 and 1, with 2, 3, 4 and 8 workers.
To reach none, a lost store would have to take longer than 3.3 s to evict a worker. That would cost little, since commits go on, but two fault tests demand that time, and we left them alone.

After the fixes, 150 new seeds each of `--flaky` and `--stalls` passed, from 771000. Still open:

- With fewer than eight workers, one other's trouble is over an eighth. So the second case, which is two faults, can stop commits for up to 70 s. In the third, checkpoints can wait for two minutes.
- Reading found no way for a hot entity or a cluster of two to cause a relief. We did not try a machine that is only partly busy, where one of three workers may be relieved by chance.
  A relieved worker whose probes stay over 1.25 times the usual stays out, unless a member leaves or lacks memory.
- Three more runs of [H55](bugs/H55.md)'s store that answers 24 workers in turn, two of them after these fixes, had no eviction and no gap over 0.6 s. The earlier gaps of 6.6 and 12.1 s came in two runs at the same time, with no eviction. That suggests the machine, but their logs were gone.

## The last evictions on a flaky store

In 200 new runs for each size, a flaky store evicted somebody in 4, 0, 0 and 1, with 2, 3, 4 and 8 workers. In one of those, a worker failed from the start while the other passed six probes in a row, which is exactly what a real cut shows.
A timeout of 6 s instead of 1.5 for the store's probes gave none with two and three workers. We did not finish the larger sizes.

That timeout is not in the tree. It fails at least four fault tests, of which two want a worker that alone has lost the store gone in 3.3 s. It would also take 7.5 s in all, so calls that need the store through that worker would pass their deadline of 5 s.
A wrong eviction costs one swap, and the worker returns.

## The 187 refusals when a zone was cut off

We traced those of [the whole sale](whole-sale.md) in its timeline and metrics. The eviction was not the cause.

- **181 came when the zone returned,** 30 s later, in one interval of 50 ms. A whole request got `unavailable`, which is what a gateway says while it has a backlog and no worker has answered it. Only the zone's own gateway was in that state. All were sent again, and answered within 136 ms.
- **Six were sent in the first 3 s.** The store had lost a third of its disks too. For 10 s, one worker's lookups of old IDs rose from about 3 to up to 70 a second, and the two other gateways answered `retry` 1,330 times.
  We infer that nearly all of those were the generator's deliberate repeats, whose replies are in the store, and that the six were new IDs whose hashes matched old ones. We did not trace single calls.

We changed neither. A gateway that reaches nobody should send its clients elsewhere at once, and an ID that may be old must not run unchecked.
