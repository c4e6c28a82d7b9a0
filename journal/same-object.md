# A store in which some objects hang

## The problem

While Ceph stalled, a cluster [shrank from 96 workers to 21](commit-path.md#what-is-left). We have no logs of that run. Our guess is that only some objects hung, as when some placement groups are inactive.
[Witnesses](one-detector.md#witnesses) assume that chance treats all workers alike. But each worker saves, loads and tests its own names. So some fail throughout and others never do, which is just what a real fault looks like.
The next view deals out new names, or gives the same segments to heirs, and the next workers go.

The coordinators' rig reproduces that, with 24 workers on six machines for two minutes. A part has three objects, and a load needs one for every 16 partitions. Each cell is one run, and gives the fewest members.

| share of names that hang | 5% | 10% | 30% | 60% |
|---|---|---|---|---|
| in checkpoints, before | 17 | 15 | 3 | 11 |
| in checkpoints, now | 24 | 24 | 24 | 24 |
| in a recovery, before | 15 | 23 | 1 | 1 |
| in a recovery, now | 24 | 23 | 24 | 24 |

## The rule

Workers go for their own objects only if **all of the suspects fail at the one object that another member has just written and read**. The large test already used one name on all workers, but only healthy workers made it.
Now the suspects do too, also during a recovery. No message changed.

It must be all of them, because writes of one object take turns. Of 70 healthy suspects some would run out of time, but the first in the queue passes, and clears the rest.

A suspect that is alone, or alone with its machine, still goes without a test. The test writes through another client, and reads back only 10 kB, so it misses some real faults, and the fault tests demand that such a worker goes.
That guess is not repeated until a checkpoint is announced, or the evicted workers have ended.

| weighed on paper | why not |
|---|---|
| A new name for each small test | It makes the tests merely flaky, but parts and segments still hang for their owners. |
| Another member asks for the very object that hangs | The best evidence, and it needs no guess. But the store's client would have to report its open requests, and heartbeats to carry names. |
| Only forbid a second eviction | The first takes everyone who is late. And workers with a real fault on several machines must go together. |

Two first attempts failed in the rig. A guess could be repeated for the same worker, which then left and came back four times in two minutes.
And "alone" counted only symptoms that were half way to their timeouts. Those differ, so the first worker of many went at 10 s. It now counts all that have lasted for 3 s.

## What it costs, and what is left

- Faults that no test shows, on two machines or in two workers of the only machine, look like the store's. Those workers stay until someone stops them. So does the second of two such faults with no checkpoint between them.
- Each late worker writes up to 32 MiB more, once for a checkpoint that several have held up for 6 s beyond their allowance.
- A flaky store still costs one eviction in up to 4 runs of 100 with two workers. Those come from probes, which all use one name, and from [the 3.3 s that two fault tests demand](one-detector.md#the-independent-check).
  Another 100 runs each had 1, 2 and 0 evictions with three, four and eight workers, all in the first 6 s. If chance fails one worker for 3 s and spares the others, that is the very input of those tests, so no rule can pass both.
- The simulator's store has no names that hang, and we did not try a real Ceph.

## A slow first worker

In a view's first checkpoint, each worker looks for worker 0's part four times a second. If it had looked in vain for a second, and worker 0 then reported the part, it concluded at once that their stores differed, and stopped input.
But its last look was older than the report. It now needs two more looks to fail, since the first may have begun before the report. Workers with different stores are found half a second later.
