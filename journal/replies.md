# Remembering every request ID without keeping every reply

The filter, the layout of entities and the limit on loads have [changed since](memory.md).

## The problem

An ID must return its first reply for ever. We began by keeping every reply in memory, at about 140
bytes each: 126 GB an hour at 250,000 calls a second. Worse, a worker that took over a partition had to
load all of them first. Yet nearly every call has a new ID, and must learn so without touching a disk.

All times here come from a machine with a load of 80 to 100 on 32 cores. Counts and bytes are sound;
times show only the order of things.

## What stays in memory

Recent replies stay, up to a budget of 128 MiB a worker. The oldest are evicted a few at a time, at the
end of each epoch, once they are in an announced checkpoint. What remains of an ID is 44 bits of its
hash: 20 pick one of the cluster's million pages, and the page stores the other 24, sorted.
The pointers to the pages take a fixed 16 MiB in the whole cluster.

`cargo bench --bench replies` is one worker of eight, running four million reads. Two runs each:

| | µs a call | resident | bytes an old ID | new IDs mistaken for old |
|---|---|---|---|---|
| keep every reply | 1.7, 1.7 | 532, 566 MiB | 140 to 150 | |
| evict, from empty | 2.0, 2.3 | 199, 198 MiB | | 0 |
| evict, after 100M calls in the cluster | 2.4, 2.4 | 239, 238 MiB | 3.86 | 7 in a million |
| evict, after 1,000M | 3.1, 2.5 | 578, 583 MiB | 3.36 | 60 in a million |

So it is not free: about 0.7 µs a call, where a purchase took 8 to 10 µs at best on the same day. We
guessed that cache misses were the cost, and touched each batch's pages in a tight loop first. That
gave 1.9, 2.2 and 2.8 µs against 2.1, 2.2 and 2.3, and was taken out.

Not built, and why:

- *32-bit hashes in each partition.* With 32 partitions and 100M calls, one new call in 1,400 would go
  to the store. Spreading a fixed number of pages over the cluster makes the rate independent of the
  number of partitions, and gets 20 bits for a pointer shared by a hundred IDs.
- *A Bloom filter for each segment.* Smaller, but a new call would probe a dozen of them.

The design lasts to about ten billion IDs, where one call in 1,800 goes to the store and a page is 30 KB.

## A request that may be old

The plan was to carry such a call from epoch to epoch until the store answered. But a carried call is
in every plan and every checkpoint, and keeps epochs running; with a stalled store, and clients that
resend a hundred thousand IDs, everyone would pay for them in every epoch.

So it is dropped from its epoch instead, and waits outside the state. If the store has its reply, that
leaves with the next epoch's. If not, the worker notes the ID as cleared and the gateway appends the
call again. The client sees only a slower reply. A crash loses the waiting requests, which gateways
send again like any that went unanswered.

What is in memory differs between a first run and its replay on another worker. So the plan lists every
call that was not admitted, duplicates included, and a replay admits exactly the others. The simulator
runs with budgets of 0 and 2,000 bytes, and mistakes up to one ID in four. `cargo xtask mutants` plants
three bugs here: evicting too early, a replay that decides for itself, and a clearance that is never ended.

## In the store

Each segment of replies lists its IDs' hashes, five bytes each, and a load reads only those. Building
the pages takes 30 to 40 ns an ID, on one thread for each partition. No reply is loaded, not even a
recent one: those after the checkpoint are made again by the replay.

A lookup reads the indexes of a partition's runs, biggest first, and then one block from each that
could hold the ID. Two workers on a folder store, just restarted, with random IDs:

| | 7.8M IDs, 1,024 partitions | 1M IDs, 8 partitions |
|---|---|---|
| 100,000 calls when new, in batches of 10,000 | 0.5 s | 0.8 s |
| the same again, from the store | 1.5 s | 1.1 s |
| one new call, median of 50 | 3.5 ms | 31 ms |
| one old call | 8 ms | 72 ms |

The second column was taken while the disk was busy. This has not been timed on Ceph.

## The rest of a worker's memory

With 30 KB profiles, a worker with 366 MiB of them was 570 MiB in all, just after writing them. One
with 572 MiB was 870 MiB while it ran purchases, and 800 to 850 after a restart. Reading profiles in
bulk took it to 1,360 for a while, since a reply cannot leave before it is in a checkpoint.

Small entities cost more. After a restart with about 1.5M wallets, seats and tickets, a worker had:

| | MiB | without huge pages |
|---|---|---|
| at first | 770 to 1,120 | 340 to 350 |
| with at most 8 merges and 24 blocking threads at once | 510 to 530 | 280 to 300 |
| and entities packed into shared buckets | 300 | 175 |

The first row surprised us. A load ran a thread for each partition, each thread took pages of its own
from the allocator, and huge pages made all of those resident.

The last row is not in use. It put about three entities end to end in each allocation, with linear
hashing, and `all-buy` on the engine alone took 9.7 µs at best against 8.0, and in a second series 12.8
against 10.5. So a small entity still has a 41-byte slot, in a table that is 44 to 88% full, and an
allocation. **For one of 50 bytes that adds up to two or three times its size, which misses the aim of
one and a half.**

## The limit

A worker reads its resident size every 50 ms. Above 85% of its limit it says so in each epoch's first
step, and every worker refuses new calls until it is below 80%. Refusing only on that worker would not
do, because a call that enters elsewhere can write to its entities. Repeats and lookups are still
answered. With a limit of 700 MiB and a client writing profiles, two workers peaked at 606 and 614 MiB.

Calls that only read are refused too, since the runtime cannot tell that beforehand, but [reads](reads.md) go on. Nothing
checks that the survivors of a failure have room for what they must load.
