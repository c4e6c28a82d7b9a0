# Sorted maps

## The problem

A field was read, copied, logged and stored whole. A list of a million items therefore cost a million items for each change, and applications
made their own indexes out of entities and counters. Timers needed the same thing: state that belongs to an entity, but does not rewrite its row.

The hard part is the commit protocol. It keeps every state that a row has had in an epoch, compares rows, runs visits again, and sends copies to other workers.

## Where the entries live

| option | what it needs |
|---|---|
| Each entry is an entity | Range locks or a tree of entities, and an epoch for each level of that tree. |
| A map for each partition, and a list of edits on the row | Every comparison, repair and pinned read must combine the two. The list grows with each transaction at a hot entity. Each entry repeats its entity's key. |
| **A persistent tree in the row** | A way to find the entries that two copies differ in. |

We built only the last. A row stays a value that is cheap to copy, so validation, repair, aborts and pinned reads did not change. Phantoms need nothing either,
because a visit is validated by running it again. The maps hang behind the pointer that a row already had for its large values, so rows did not grow.

Rollback is the exception: it logs each entry's old value. Keeping the old tree would be simpler, but one write would then hold a whole leaf until the next checkpoint.

## Our own tree, or a library

A million entries with random keys of 8 bytes and values of 12, in three runs on a very busy machine. The comparison was a separate program, and is not in the repository.

| | bytes an entry | a map of one entry | lookup, µs | copy, write and compare, µs |
|---|--:|--:|--:|--:|
| `imbl` 7.1, `OrdMap` of shared slices | 107 | 600 | 2.1 to 2.2 | 7.8 to 8.2 |
| ours, with packed leaves of 512 bytes | **25** | 40 | 2.8 to 3.0 | 9.2 to 9.6 |

The library is faster by about a fifth, but takes four times the memory, and a timer has to fit in 100 bytes. The `diff` of its version 6.1 also missed a change
in this test, which here would lose data. Keys use a library, FoundationDB's tuple encoding. It says what kind each part is, so an upgrade can check the keys.

## Copies for other workers

Another worker gets an *excerpt*: all the entries in some intervals of keys. The difficulty is to ask for the right ones. The counts are from `testing/apps/queues`, with 4 workers.

- **Writes do not read.** `insert` returns nothing, so adding to a queue never waits for its next key.
- **Equal requests add up.** A thousand callers that pop from one queue all ask for its first entry, so the owner sends a thousand. They finish in 3 or 4 epochs.
- **A run guesses a missing entry and goes on**, as it does with a missing entity. 300 lookups take 3 or 4 epochs. A loop that pops 1,000 entries one at a time takes 5, because it reads ahead.
- **A function that read from an end of a map is expected to do so again**, which saves a pop one epoch.
- A single lookup whose result a caller on another worker uses takes 3 epochs, where a plain field takes 2. The owner could run the function to find the keys, but that would run
  application code while it lends, before the epoch has its time. We did not build that.

## One change among a million entries

These are the bytes for whole transactions, with their arguments and replies. In brackets is the difference from a map of 1,000 entries. Where there is none, the two are equal.

| the map's entity is | sent | redo log | checkpoint | allocated |
|---|--:|--:|--:|--:|
| the root | 189 | 99 | 67 | (+608) |
| visited from another worker | 255 | 90 | 58 | (+624) |
| copied to another worker | 717 (+3) | 310 | 71 | (+624) |
| repaired; two calls | 532 | 156 | 108 | (+1,872) |
| in the serial lane; eight calls | 6,166 (+10) | 2,581 | 442 | (+5,616) |
| read from another worker | 159 (+2) | 0 | 0 | (+2) |

On a busy machine, a successor loaded a map of 5 million entries in 0.7 s. Clearing a million took 0.13 and 0.25 s, and five million 0.7 and 1.3 s. All calls wait meanwhile,
because each entry gets its own tombstone. A tombstone for a range would avoid that, but the snapshot format has none.

An application without maps pays a little. The engine's benchmark of `sale`, with its setup, runs 0.8% more instructions at 14359b8 than just before it, spread over many functions.

## TPC-C

A district's new orders are a map in the district, and its customers' names a map in an entity of their own. From `cargo bench -p tpcc --bench engine` with 8 workers,
each cell has runs a call, epochs a call, and the busiest worker's time over the mean.

| | 1 warehouse, 150 calls | 10 warehouses, 500 calls |
|---|---|---|
| counters, and an entity for each name | 4.09, 2.34, 4.1 | 4.10, 2.30, 2.1 |
| **sorted maps** (c6f5247) | 4.17, 2.40, 4.1 | 4.15, 2.33, 2.0 |
| the names in the district too (df717fe) | 4.24, 2.46, 4.1 | 4.09, 2.31, **4.2** |

With the names in the district, a Payment for a remote customer reads a district that others write. That joins the warehouses' shares of the serial lane.

These are thousands of commits a second on a real cluster of 8 workers in overload, with 20,000 items, in turns. The machine's load was 40 to 140 on 32 cores, so they are noisy.

| | before | with sorted maps |
|---|---|---|
| 1 warehouse, one cluster each | 4.3, 4.2, 4.4, 4.2, 4.0 | 4.2, 4.7, 4.3, 4.2, 3.8 |
| 10 warehouses, one cluster each | 8.9, 10.3, 8.2, 8.0, 10.2 | 8.1, 6.5, 5.9, 8.1, 7.7 |
| 10 warehouses, a new cluster for each run | 4.8, 7.7, 6.2, 5.6 | 4.7, 7.0, 6.2, 6.1 |
| the same, with less other load | 10.5, 8.4, 9.4, 10.1 | 11.7, 8.7, 8.4, 6.7 |

With one warehouse nothing changed. With ten, the means are 21%, 1% and 8% lower. The first of those may come from where its two clusters had placed their
warehouses, but a small real loss is likely, and has yet to be measured on a quiet machine.
Overload control refuses more Deliveries than before, and about a fifth fewer of them commit. The maps' own code is about 4% of the engine's profile.

## Wrong guesses

- **We thought that `len` was free**, since an excerpt knows the owner's count. After a write to a key that it lacks, it does not. A thousand callers that each check a capacity and insert
  took 35 epochs and 265,000 runs. Now a run guesses the count and goes on, and runs ask for the keys that they write to a map that is counted. That takes 3 epochs and 5,000 runs.
- **A function's expected reads had no limit.** After one loop of 30,000 pops, every later call of it would have copied 30,000 entries. The test of memory found the megabyte that this kept.
- **The first counting test of reads tested nothing**, because the read ran on the map's owner. Each case now checks that it took the intended path.
- One planted bug, an excerpt that claims too wide an interval, could not be found. It was no bug: the owner sends whatever is in the interval. The simulator finds the other 14, each within 500 seeds.
