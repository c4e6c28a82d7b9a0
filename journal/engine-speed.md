# Making the engine cheaper

## The problem

With repair in place, `sale` at 250,000 calls a second was bound by the engine threads: 16 µs of CPU a
call on a quiet machine, and the promoter's owner 83% busy against 45% for the others. In lockstep the
busiest worker sets the pace. The profile was flat and made of cache misses: copies 14%, key comparison
8%, entity reads and writes 12%. The application's own code is 0.8 µs a purchase.

## What we did

**Check the promoter once.** A credit was checked when it arrived, and again whenever an earlier credit
was taken back, which happens in every epoch because some fan is broke. Now, if the last epoch needed
corrections, the visits to a crowded entity wait for the second round, when the retractions are in. It
costs no step when the guess is right and one when it is wrong. Checks for each call of `sale` fell from
2.81 to 1.79, all of the difference on the busiest worker.

**Overlap the cache misses.** Each step first walks all the keys that it is about to need, in loops so
short that the processor has many reads in flight. With a general hash table that helped little: a lookup
is three dependent misses, and the place where a new ticket will go cannot be known beforehand. So
partitions have a small table of their own, with linear probing. It also lets tables double at different
sizes. Before, all 128 tables of a worker filled at the same rate and doubled within the same second.

**Less shuffling.** Rows are overwritten in place; an epoch without a serial phase closes straight from
its timelines; work that arrives in order skips the heap.

`cargo bench --bench engine -- 8 2500 sale`, old and new alternately, in µs a call. The machine was
badly overloaded, as the second column shows; [peak.md](peak.md) has end-to-end figures from a quiet one.

| | CPU | critical path |
|---|---|---|
| before | 7.2, 7.2 | 1.80, 1.85 |
| after | 8.1, 5.3, 5.8 | 1.73, 1.13, 1.22 |

## What is left

An epoch still writes about 4 KB of bookkeeping for each purchase, mostly inline copies of keys and rows.
An arena with small handles might save a third. The promoter's own chain cannot be spread, since the
runtime cannot know that opaque code commutes.
