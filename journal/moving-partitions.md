# Moving partitions

Every change of view is a rollback, a load and a replay. That is right for a failure. For a change of
size it meant a pause that grows with the state, where the target is 250 ms with partitions of 300 MB.

All times here are from a 32-core machine with a load near 100 from other work. They show the shape,
and do not settle the target. `cargo xtask rescale` measures that.

## The options

Only the first and the last were built.

- **Just change the view.** It loads whole partitions, and replays up to a checkpoint gap.
- **Send the partition from owner to owner.** The store would be out of the pause, but the engine
  would have to walk its state while it runs, and there would be a second way to load, with a crash
  protocol of its own.
- **Preload from the store, and hold input back for a last checkpoint.** Nothing is replayed, but the
  pause begins before anyone knows how long the store will take, and needs a timeout and a way back.
- **Preload, keep running, and change the view behind a checkpoint that turned out to be quick.** The
  replay is about as long as the hold would have been, plus an epoch or two. A slow write costs
  nothing, since there is another checkpoint 25 ms later. No worker gains a phase, and the view is an
  ordinary one, so no crash is a new case.

If epochs at peak are so long that "an epoch or two" matters, holding input is the next thing to try.
[Trails](trails.md#the-workers-return) later removed that replay.

## What a move costs

Four workers, six partitions of 300 MB, the embedded log and a folder, `sale` at 10,000 a second. The
worst worker, from one run, before large values were loaded lazily:

| change | `scale` took | load in the pause | epochs replayed | from the view to running |
|---|--:|--:|--:|--:|
| 4 to 6, prepared | 1.4 s | 2 ms | 3 | 13 ms |
| 6 to 3, prepared | 1.6 s | 2 ms | 7 | 10 ms |
| 3 to 2, by a kill | | 144 ms | 106 | 199 ms |

Later, 8 to 12 to 6 workers with 32 partitions of 56 MB, at 20,000 a second, refused nothing. The
longest gap of the whole run was 114 ms, and the slowest commit around a move took 216 ms.

On Kafka and Ceph, with 32 partitions of 10 MB and 30,000 a second, the machine was overwhelmed: the
median commit took 209 ms. Going from 8 workers to 12 to 6 moved 8 and 14 partitions, the fewest that
keep counts within one, and refused nothing. But the longest gaps were 440 and 300 ms. The delta took
60 to 110 ms to load, and the rest was replay, because no checkpoint was quick: worker 0 waited four
seconds, while its idea of "quick" relaxed.

## How much to preload, and how fast

Preloading whole partitions at full speed made calls take 0.7 s. One run on a machine with no other
work, `sale` at 250,000 a second and 32 partitions of 150 MB, changed size six times, so each figure is
one move:

| preload | `scale` to 12, and to 6 | slowest calls (99th percentile of the worst 10 ms) |
|---|---|---|
| whole, at full speed | 3.4, 3.3 s | 545, 655 ms |
| whole, from 64 MB/s up (513e039) | 7.3, 8.2 s | 485, 187 ms |
| **without large values, and paced** | 2.0, 2.3 s | 251, 245 ms |

The last is how a failure loads, and its time does not grow with the profiles, which matters to a
worker that has been told to stop. The price is that a call which reads a profile soon after a move may
wait for the store. Rows are still paced. A failure does not wait for a preload that is far behind,
but loads afresh.

## Following a partition

Comparing two manifests does not say what changed, since compaction rewrites old data and drops
deletions. But each checkpoint's own object holds exactly the changes since the last. A preload reads
those, and the store's clean-up waits meanwhile. Any error only starts the preload again.

## An intent is advice

The first sketch had intents that count, like views. They would have had to survive trimming, and to
be withdrawn, by coordinators that hear different workers and could then fight. Instead the last one
stands, and lapses unless someone repeats it. The simulator appends intents at random, with shuffled
owners and marked ready too soon. It also crashes either side at any point: 3,000 seeds made 2,948
prepared moves, with 948 such crashes and 896 failed preloads. One seed failed, and not in a move: a
sole member had restarted, and the coordinator backed off for 24 seconds in case it was alive.

## Placement by load

We guessed that relieving the promoter's owner would gain almost nothing, because steps are barriers
and its extra work falls in one of them. That was wrong. Eight engines in one thread, 2,500 calls an
epoch, partitions dealt heaviest first. The critical path is the sum of each step's slowest worker, at
the 20th percentile of 40 epochs, best of three:

| workload | hottest partition | heaviest share, in means | critical path, µs a call |
|---|--:|---|---|
| sale, one promoter | 19% | 2.31 → 1.52 | 2.21 → 1.60 |
| best available | 17% | 2.13 → 1.32 | 6.50 → 5.06 |
| transfers, Zipf 0.99 | 10% | 1.52 → 1.00 | 0.75 → 0.69 |
| floor | 55% | 4.51 → 4.37 | 5.83 → 6.14 |

The last row is why a move must take a tenth off the heaviest share. Work is counted rather than
timed, so that a crowded machine moves nothing. Counts stay within a fifth of the mean, for memory's
sake, and partitions are moved but never swapped. So with only four partitions a worker, load changes
nothing.

## The signal to scale by

A worker's processor time includes its sockets, whose cost rises with the number of workers, so scaling
by it could feed on itself. The signal is the time inside the state machine, summed over the workers
in each epoch's agenda and written in the cut, so that any gateway can report it. A debug build with
five workers showed 0.18 at 2,000 calls a second, and 2.3 to 3.0 when saturated. The thresholds are
set from that alone.

They held on a quiet machine. `up --replicated --workers 4..12` under `sale` at 250,000 a second showed
3.2, went to 7 workers, and 9 s later to 11, where it stayed at 3.1 to 3.5. It went back to 4 about 20 s
after the load. Nothing was refused, and no pause was over 147 ms. It takes two steps because
saturated workers understate the need.
