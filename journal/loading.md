# Loading a partition

## The problem

Nothing commits from a worker's death until its heirs can run its partitions. A partition is 300 MB,
nearly all of it profiles that a purchase never reads. The limit is 3 s, and the aim is under 1 s
whatever the size.

All times here are from a 32-core machine whose load, from other work, was 90 to 170. They show
which design is faster, and little more. Counts of bytes and requests are exact.

The background load described here [has since been removed](larger-than-memory.md): values now come only when they are read.

## Eager or not

**Eager** loading reads everything, and then runs. Its last commit is c9a26e5. The figures below are
from the later code, with `load` in place of `load_lean` in the worker.

**Lean** loading reads rows, the hashes of request IDs, and a length and hash for each large value,
and then runs. The values follow at 64 MB/s. A transaction that reads one sooner is carried to a
later epoch while that value is fetched. A replay cannot carry, so it waits for the value.

`cargo xtask large failover`, two kills each, in milliseconds. Each heir gains one 300 MB partition.
The folder had 4 workers and 8 partitions at 10,000 calls a second; Ceph, for want of disk, had 2 and 2
at 5,000.

| | without commits | detection | rollback | load | replay | values all in |
|---|---|---|---|---|---|---|
| eager, Ceph | 1,150, 1,300 | 315, 196 | 11, 8 | 823, 1,112 | 19, 29 | |
| **lean, Ceph** | **500, 650** | 259, 275 | 3, 1 | 281, 346 | 32, 34 | 5,115, 4,822 |
| eager, folder | 550, 700 | 188, 242 | 6, 0 | 243, 444 | 130, 32 | |
| **lean, folder** | **450, 450** | 248, 255 | 1, 2 | 77, 112 | 155, 133 | 4,769, 4,737 |

We kept lean loading. Eager loading meets 3 s here, but its time grows with the profiles, and an heir
of ten partitions would not. Planned moves [came to do the same](moving-partitions.md#how-much-to-preload-and-how-fast).

Whether the background load hurts could not be settled: p99 was often over 100 ms before any kill,
with either design. In the one lean kill that came at a calm moment, the worst 50 ms of each second
had a p99 of 46 before, then 602, 185, 57, 57 and 61 while the values came.

## What makes it safe

These choices came from reasoning. Their alternatives were not built.

- **A value is a cell that is filled once.** Every copy of the row shares it, the ones for rollback
  too, and a write replaces it. Putting late values into rows by key would have had to ask whether
  the row was written since, and to patch each undo copy.
- **The digest uses hashes.** Writing the value that is already there is no change, and a replay must
  agree on that whether or not the old value has arrived. So each large value's hash is stored, as an
  entry of its own kind. In the row it would have cost every purchase 16 more bytes.
- **Nothing is pinned.** Holding back clean-up during a load would need a record in the control log,
  and a rule for dead holders. But a value that is still wanted has not changed since the newest
  announced checkpoint, so it can be read from there, wherever compaction has put it.
- **A miss is an ordinary fetch.** A run that lacks a large value already asked its owner. Now it asks
  even if it is the owner, so one look at a step's inbox finds all that the step needs from the store.

The simulator loads only this way. In 2,048 seeds, 3,871 requests were for values that a transaction
was waiting for, 272 crashes came during a request, and 20 requests were overtaken by clean-up. It found
two of three planted bugs. The third skipped the check of a fetched value's hash, and nothing short of
damage makes that check fail.

Old replies are also found by key, with the same ranged reads but their own search: they need a cache
of blocks and the newest stored checkpoint, where values need the announced one.

## What still grows with the state

- **Rows.** A 71 MB partition with about 700,000 rows loads in 210 to 360 ms from memory, of which
  reading and merging are 25 to 40. We guessed that the growing table was the cost, stored each
  segment's number of entries, and sized the table first. It gave 235 to 309 ms, and the same processor
  time, so it is not kept. A profile puts the cost in cache misses and fresh pages. Building one
  partition on several threads is untried; with 1,024 partitions an heir already builds many at once.
- **Detection**, probably. It took 190 to 320 ms with these large workers. Our guess is that Linux
  frees a killed process's memory before it closes its sockets.
- **A replay that reads many absent values** waits for the store once in each step that does. That is
  not measured: Larkspur's sale reads no profile.

## Neighbours

A survivor used to get every seventh of a dead worker's partitions, so it read a sliver from each
part of each object. Wider gaps between merged requests had not helped
([snapshot-format.md](snapshot-format.md)). Giving it a stretch of neighbours does. A seventh of 128
partitions in a sale, on Ceph, at three moments, against the same state written afresh:

| an heir gets | GETs | restore, ms | restore / fresh |
|---|---|---|---|
| every seventh | 155, 142, 241 | 45, 140, 350 | 2.13, 1.82, 2.98 |
| **neighbours** | **12, 42, 57** | 112, 113, 134 | **1.09, 1.13, 1.26** |

The runs were a minute apart, and the first began on a less busy store, so only the GETs and the ratios
compare. The aim for the ratio is 1.25.

## What profiles cost a purchase

`cargo xtask large cost`: `all-buy` at 20,000 a second on 20,000 wallets, 4 workers, two turns each.

| | snapshot bytes | compacted bytes | workers' processor time, µs |
|---|---|---|---|
| no profiles | 252, 259 | 453, 561 | 43, 37 |
| 30 KB profiles | 258, 263 | 562, 531 | 35, 39 |

Writing 2.4 GB of profiles through the API, with the rest of the set-up, took 18 s.
