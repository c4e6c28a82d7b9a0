# Parked calls, old IDs in bulk, and a full worker

## The problem

Three things waited badly. The figures are from b852ea0f, with six workers and a store that takes 20 to 50 ms.

- A call that lacked a large value was deferred, and ran again in every epoch: 31 times at 1,000 calls a second. Each such epoch needed an opening, which is one more step for every purchase. With 48 reads in flight, 6,000 finished in a second.
- A step waited for each row on [the local disk](rows-on-disk.md), so one slow disk slowed every call.
- Of 200,000 old IDs that were sent again, 58% had no answer after 30 s, and 28% of the new purchases beside them were refused.

## Where a call waits

Only the last was built.

| | while it waits | against it |
|---|---|---|
| It stays deferred, but does not run. | It is in each epoch's plan and output. At 30,000 a second that is 1,200 calls and about 140 KB an epoch, by arithmetic. | A stalled disk adds 20,000 in a second. Deferred calls also hurry the epochs. |
| A worker keeps it, and puts it into a later epoch. | nothing | That epoch would run a call which is not in its input, so the log could not be replayed. |
| **It is shed, and its gateway sends it again when told.** | nothing | It passes through the log twice. |

Old IDs already came back that way. It adds nothing to the state or the plan, and a new view can forget it all. Four things had to be added:

- **A visit that lacks something is announced as such.** Before, it looked like a conflict, so the root asked for a copy, and the 32 KB value travelled to it. Now the value stays with its owner, which validates the second attempt.
- **The gateway sends one call again,** and not all unanswered calls of its batch.
- **A fallback.** A call that reads a random key would be parked for ever. After two wakes it takes the old path, which guarantees that it ends.
- **A step waits up to 2 ms for the disk,** and not at all while a row from an earlier epoch has yet to come. Parking costs a whole round trip, and an SSD is far quicker.

A call that uses the *result* of another worker's cold value is still deferred, and runs in each epoch. It needs copies, and parking would make it find those again.

## Cold values on the disk

We had meant to use `foyer`. But a value's cell can simply own its blocks in the rows' file. Then there is no index, an overwritten value frees its blocks and its key, and the simulator runs the same code. It took 70 lines.
Values are written when memory drops them, and not when they are fetched, so a bulk load fills the disk too. They give their space back below half of the file system, since the store or the log may share it.

## Reads in flight

A fixed 48 suits a busy Ceph, and a distant store needs five times that. Giving up a place after a few milliseconds would have flooded the busy one. So the window widens by a quarter while small reads wait for it and take
under 1.2 times as long as in the narrowest, up to 384. It narrows at 1.5 times.

## Old IDs

Batches of 512 in order of arrival had three IDs for each partition, so nothing was shared, and each answer took 3.5 to 5.9 requests. A worker queued 65,536 of them, and went on searching for 18 s after their clients had left.
Now the queue is in the store's order, and batches go round it. A block is opened once for all its IDs, indexes have a cache of their own, and a worker queues only about a second's worth. These came together.
A burst is cheap only if its IDs are from one stretch of time, as after an outage. Scattered ones still take three requests each.

## A full worker

One full worker used to stop new calls everywhere. Now it refuses only what would add to its own state, if that state is the cause. We first thought of a new level at 80% of the limit. That would have cost
capacity, so the local rule begins at 85%, and the old one at 92%. IDs and standbys still grow in between.

## Measurements

One run of each, with six workers, without link-time optimization, and on a machine with a load of 36 to 80 on 32 cores. So compare the medians. *Purchases* are 20,000 ordinary ones a second beside the case.
There were 100,000 profiles of 32 KB, of which a fifth fit in memory. The figures for before had twice as many.

| calls that read a profile | finished a second | their p50, p99 | runs of each | requests to the store for each | the purchases' p50 |
|---|--:|--:|--:|--:|--:|
| before: 1,000 a second | | | 31 | | |
| before: 30,000 | 6,000 | | | | |
| no disk: none | | | | | 11 |
| no disk: 1,000 | 982 | 61, 96 | 1.8 | 0.8 | 12 |
| no disk: 30,000 | 23,200 | 525, 1,182 | 1.9 | 0.7 | 56 |
| with the disk: none | | | | | 5 |
| with the disk: 30,000, all in memory | 29,900 | 9, 22 | 1.0 | 0 | 7 |
| with the disk: 1,000 | 997 | 17, 47 | 1.8 | 0.1 | 8 |
| with the disk: 30,000 | 29,800 | 66, 417 | 1.8 | 0 | 29 |
| the same, without the kernel's cache | 29,600 | 79, 152 | 1.9 | 0 | 32 |

So parking and the window give 23,000, and the disk the rest. At 30,000 a second the purchases are four times slower than beside warm profiles. We have not profiled that; the workers then decrypt, hash and copy 770 MB/s.
A parked *visit* also costs its epoch a second pass, so epochs had 3.8 steps instead of 3. A sale has that pass anyway.

| 200,000 old IDs at 50,000 a second, among 14M | answered | requests for each | new purchases refused |
|---|---|--:|--:|
| with only the wider window | 17% in 30 s | 5.9 | 47,342 of 300,000 |
| now | all in 4.6 s | 0.2 | 0 |

| | before | now |
|---|---|---|
| One map fills a worker: unrelated purchases refused | 64% | 0 of 5,000 |
| Each read from the disk takes 20 ms, and 2,000 calls a second miss: the p50 of the calls that do not | not measured | 12 ms, against 10 |
| Instructions for a call of the sale | 45,661 | 46,119: 1.0% more |

## What is tested

Of 1,200 seeds with disks that stall, which parked 14,700 calls, one failed. In seed 2449473895, at 5d08488a, an audit of an old checkpoint missed some objects. It had [outlasted a handover](bugs/B310.md), after which the next worker 0 cleaned the store.
Each of four planted bugs is found within twenty seeds.

## What failed

- **Parking with no room for values.** Workers of 320 MiB drop a value four epochs after it has come, which we think is before its call is back. Their test took about five minutes instead of under two, on a machine that was also much busier.
  Such a worker now defers as before, and the test is back to its time.
- **Checking growth only in the passes.** An epoch without visits has no pass, so a full worker's own calls grew it. Its runs are now checked too.
