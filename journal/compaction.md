# Compaction and clean-up

## The problem

Without compaction a restore reads a piece of every checkpoint ever made. One 30 MB partition of
profiles, with 70 balances and two profiles rewritten at each checkpoint:

| checkpoints | off: GETs | off: folder | off: Ceph | on: GETs | on: Ceph | fresh: Ceph | on / fresh |
|---|---|---|---|---|---|---|---|
| 1,000 | 2,010 | 140 ms | 874 ms | 12 | 74 ms | 52 ms | 1.45 |
| 2,000 | 4,015 | 292 ms | 3,100 ms | 17 | 91 ms | 100 ms | 0.91 |
| 3,000 | 6,021 | 426 ms | not run | 21 | 132 ms | 102 ms | 1.30 |
| 4,000 | 8,027 | 671 ms | not run | 17 | 137 ms | 138 ms | 0.99 |
| 5,000 | 10,032 | 650 ms | not run | 21 | 80 ms | 81 ms | 0.98 |

A later run is drawn in [docs/benchmarks/charts/restore.svg](../docs/benchmarks/charts/restore.svg). From a folder, its ten samples up to
5,010 checkpoints were 0.65 to 1.20 times fresh; on Ceph, three up to 3,003 were 0.83 to 1.23.

"Fresh" is the same state written as one checkpoint (5 GETs; 13 to 23 ms from a folder). The aims
are a restore within 1.25 times that, a store of about twice the live data, and few bytes rewritten.

All figures come from the snapshot crate's `restore` example, in which compaction always keeps up.
Counts of bytes and requests are exact. **Times are rough**: each is the fastest of nine loads on a
32-core machine whose load, from other work, was 80 to 150.

## The policy

- Every eight checkpoints, a *sweep* merges their small segments in all partitions at once. It reads
  those objects nearly whole, and they die together. It has a lane of its own, so a long merge does
  not let checkpoints pile up.
- Runs of like size merge in tiers, eight at a time.
- The kind decides when a whole stack is merged to drop what was overwritten. Replies: never. Rows:
  when the newer runs reach half the oldest. Large fields: when dead ones add 15% to the live ones.
- When dead segments add more than 25% to a worker's live ones, it moves the live ones out of its
  emptiest objects.

Sizes alone cannot tell new profiles from rewritten ones. Merging at every 15% of growth would write
each new profile about eight times (by arithmetic), and merging at every doubling would let a restore
read twice what it needs. We considered sketches of the keys in the manifest, but the index of large
fields already lists every key, in about 0.2% of the bytes. So a *survey* reads the indexes, and
counts the garbage exactly.

## How many runs to merge at once

Bytes stored for each byte changed, the checkpoint itself included, and GETs in a restore:

| runs merged at once | 2 | 4 | **8** | 16 |
|---|---|---|---|---|
| replies, 5,000 checkpoints: writes | 9.4 | 6.3 | **4.6** | 3.8 |
| GETs at three moments | 8, 17, 15 | 9, 21, 16 | **14, 33, 31** | 17, 29, 21 |
| 300 MB of new profiles, 1,000 checkpoints: writes | | 4.3 | **2.9** | |
| GETs | | 218 | **401** | |
| sale, 128 partitions, 244 checkpoints: writes | | 4.1 | **3.6** | |
| GETs for a seventh of them | | 155 | **250** | |

We began with 4, guessing that requests would decide the time of a restore. For one partition they
did not: the 300 MB took 366 ms from Ceph in 401 GETs, and 346 ms in 20 when fresh. Writes, though,
compete with the log for the disk all the time. So we chose 8. Going to 16 saves less, and doubles
the most runs that a stack can have. Sweeping every 16 checkpoints cut the writes of replies from
4.6 to 3.9, but doubles the small objects that a restore may meet.

## Where that leaves the aims

| workload, on Ceph | restore | restore / fresh | writes | peak store / live |
|---|---|---|---|---|
| 30 MB of profiles, rewritten | 74–137 ms | 0.91–1.45 | 8.0 | 2.2 |
| 150 to 300 MB of new profiles | 141–366 ms | 0.79–1.06 | 2.9 | 1.0–1.1 |
| sale, one partition, 14 to 71 MB | 90–696 ms | 0.88–1.49 | 5.0 | 1.1–1.4 |
| sale, a seventh of 128 partitions | 98–232 ms | 1.5–2.6 | 3.6 | 1.4–1.7 |

- For one partition the ratio does not grow with the checkpoints, but the noise is wider than the
  margin to 1.25, so that figure needs a quiet machine. A test holds the bytes read under 1.25 times.
- **Many small partitions missed it.** They took 170 to 290 GETs where a fresh copy took 39. With
  compaction off it was 890 ms, or 10 times fresh, after only 242 checkpoints. The cure was in
  placement: see [loading.md](loading.md#neighbours).
- Rewritten profiles cost 8 writes each. That is the price of allowing only 15% of garbage.
- The peak of 2.2 comes just after a full merge, while the older checkpoint still names its inputs.
- What compaction does to the latency of calls is in [store-and-latency.md](store-and-latency.md).

## Clean-up

Ages and leases fail when a cleaner is paused, so names decide. An object goes if an announced
checkpoint does not name it and it is too old to be named later: it is from an earlier view, from an
earlier checkpoint, or from a compaction that its worker's manifest shows to have ended. Once true
that stays true, so it does not matter who deletes the object, or when. A manifest lists its open
jobs one by one: a single mark would let one long merge hold back the garbage of every later sweep.

A property test runs all of this against plain maps. Views change at any moment, evicted workers go
on storing, merging and cleaning, and PUTs and DELETEs are lost, unanswered or late. It caught each
of seven planted bugs, four of them in the rule above.

The simulator aims half of its crashes at a worker's compactions, clean-ups and fills. In 2,048 seeds,
1,204 came in the middle of a compaction, and 370 in the middle of a clean-up.

One real fault came from a test that deleted 900 profiles and then went quiet. The sweep waited for
eight checkpoints with writes, which never came, so the profiles stayed in the store. Now a sweep
also comes after 32 checkpoints, whatever they held.
