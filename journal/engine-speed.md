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

## A second pass

We expected the 4 KB of bookkeeping for each purchase to be the cost, and planned arenas. But counting
instructions under callgrind, which a busy machine cannot disturb, gave 37,000 for a call of `sale`. The
engine was doing too much, in many small places:

- A run's working copies stayed allocated until the epoch ended. Now their memory goes to the next run,
  and a transaction keeps only a packed footprint.
- A request was decoded three times, with its text checked each time, and encoded twice. Now it is
  checked once and passed on as bytes.
- An abort was copied three times, messages were written through `io::Write`, and every check read the
  clock twice.

Commit 039e4be, 12 workers, 2,000 calls an epoch. Times are µs a call, from three rounds of old and new
side by side on a machine with a load average over 50; `relay` and `sale` each lost in some round.

| | instructions a call | CPU before | after | critical path before | after |
|---|---|---|---|---|---|
| `sale` | 37,400 to 31,400 | 6.4, 7.8, 6.5 | 7.8, 5.7, 5.7 | 1.07, 1.37, 1.03 | 1.19, 0.95, 0.92 |
| `all-buy` | 47,500 to 41,000 | 8.9, 8.3, 8.6 | 7.3, 6.6, 7.0 | 1.59, 1.49, 1.51 | 1.27, 1.16, 1.24 |
| `floor` | 65,600 to 58,700 | 14.2, 11.0, 9.6 | 12.4, 8.5, 8.7 | 7.8, 5.9, 5.1 | 6.8, 4.6, 4.6 |
| `best-available` | 107,100 to 96,100 | 19.4, 20.7, 22.5 | 17.0, 18.0, 16.9 | 3.6, 3.9, 4.2 | 3.0, 3.4, 3.1 |
| uniform `transfer` | 26,100 to 21,600 | 8.1, 3.8, 5.6 | 5.4, 3.5, 3.8 | 1.76, 0.40, 0.98 | 1.02, 0.40, 0.51 |
| `relay` | 43,600 to 37,500 | 7.5, 7.7, 7.1 | 9.4, 8.7, 6.4 | 1.29, 1.30, 1.19 | 1.58, 1.47, 1.06 |

End to end, in runs of 6 s with Kafka, Ceph and 12 workers, `all-buy` at 400,000 had a p99 of 83 ms once,
in epochs of 6 ms. On a busier machine it had 179, 637 and 778 ms, and seconds where gathering was
[stuck on](gathering.md). 500,000 and 550,000 were never within 400 ms.

What we tried or weighed, and left:

- **Fat LTO with one codegen unit** saves another 5% of the instructions, and 3% and 9% of the time in
  two pairs of runs. It makes every release build wait for one thread, so we left it off.
- **Arenas for visits** would save about 80 of a visit's 216 bytes, by arithmetic. Not built.
- **Decoding the promoter once** for all its credits. A type that does not survive encoding exactly would
  then behave differently by placement, and outcomes must not. Not built.
- **A step less for `sale`**, by having a broke fan's wallet tell every owner at once. Whoever was next
  for that seat must still send new visits, so would wait a whole epoch, and those calls are the tail.

## A third pass: warming that was forgotten

`all-buy` overloaded 8 workers at about 350,000 a second. A real worker spent 13 µs on a call, and the
benchmark's engines 7. We traced each step of each worker, in epochs of 4,400 calls:

| µs | distribute | admit | run | check | write and reply |
|---|--:|--:|--:|--:|--:|
| the mean worker | 249 | 472 | 2,328 | 1,692 | 1,930 |
| the slowest | 498 | 681 | 3,383 | **4,800** | 2,761 |

So the promoter was less than a third of it. And finding an entity was 11% of the profile, although every one had
been warmed. A step warmed all its thousands of entities first, each on four pages of its own. The cache holds
that much, but not the processor's table of addresses, and a miss there is dear in a virtual machine. That is our
reading; this machine has no counters to prove it. Now a step warms 64 at a time, just before it uses them, and also
the place where a new record will go (c90d29f, with two small savings in sorting and encoding).

Offered 600,000 a second on the embedded log, in memory, in turns:

| | committed a second | engines' µs a call |
|---|--:|--:|
| before | 436,000, 415,000 | 11.3, 11.5 |
| after | 455,000, 483,000 | 9.6, 9.7 |

In a later profile, of `sale`, finding an entity was about 3% of the engines' work. What else we tried, once or twice each:

| | result |
|---|---|
| filing each visit only when it is due, so that it is checked while in the cache (6570fcd) | no change in that step. Removed |
| the engine as one codegen unit | 4% fewer instructions, with the row above. Kept |
| pinning each engine to a core | the same time a call, and a p99 of 93 ms against 54 |
| spinning for 8 ms between steps, not 1 | no change, on 8 workers or 16 |
| shorter time slices for the engines, or longer ones or `SCHED_IDLE` for the store, in turns of 2 s | nothing that stood out from the noise |
| 16 workers | about 710,000 a second in overload. At 100,000 to 200,000 a second the p99 is a third higher than on 8 |

## What is left

This was so until [groups](groups.md) replaced the promoter's chain. [The CPU time of a call](cpu-per-call.md) goes on from here.

The promoter's owner spends 0.6 to 0.8 µs on each credit in a real cluster, and twice that at moments when the
machine is busy. About 2,200 instructions of it are the function, with its JSON and fields. That chain cannot be
spread, since the runtime cannot know that opaque code commutes. And all the others wait for it: on 16 workers it
is two fifths of an epoch.

Giving its owner fewer partitions does not help much, because the others' steps still come before and after the
chain. They would have to run the next epoch meanwhile, and take it back if a credit failed. We did not build that.
The rest is 36,000 instructions a call, with no part over 7%.

Later we [took a tenth off that step](crowds.md), and found what [the busy moments](interrupts.md) were.
