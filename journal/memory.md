# A worker's memory

## The problem

A worker should take at most 1.5 times its *live state*, plus a budget for recent replies. Live state
is what a snapshot must hold of its entities: each key with four bytes for its type, and each encoded
field with five for its ID and length. A Larkspur wallet is 25 bytes of that, and a listed seat 48.
The whole sale had ended at about five times.

All runs here shared 32 cores with other work, at a load of 30 to 120. Times are a thread's processor
time unless they say otherwise, and only runs that were made side by side can be compared.

## Entities

An entity had a 32-byte slot in a table about half full, and an allocation. Twelve bytes are all that a
wallet has to spare. [An earlier try](replies.md) at buckets of three cost a fifth of the speed.

Now records lie end to end in chunks of 8 KB, with two bytes of lengths, and an index has four bytes a
slot. So small a slot cannot hold a hash, and growing the index means reading every key. For a whole
partition that would be a pause, so a partition is divided into *shelves* of about 128 KB, which split
in turn. A record that changes size moves to the end of its shelf, and a shelf is repacked when an
eighth of it is gaps. Entities over 255 bytes, or with large fields, stay as they were.

`cargo bench -p larkspur --bench memory -- 9 1.4`: one engine, 9M fans, and 1.4M seats listed and sold.

| | live | before (c787711) | shelves |
|---|--:|--:|--:|
| wallets | 214 MiB | 918, 922 | 401, 413 |
| and seats | 278 | 1,110, 1,111 | 486, 486 |
| and tickets | 385 | 1,350, 1,342 | 664, 664 |
| µs a deposit | | 3.5, 3.3 | 2.8, 2.7 |
| µs a purchase | | 9.2, 9.8 | 9.9, 9.9 |
| longest epoch of purchases, ms | | 22, 28 | 9, 10 |

About 90 MiB of the last column is request IDs, since this one engine is a whole cluster. The rest is
1.5 times the live state, where arithmetic had promised 1.3. We think that the indexes, whose sizes vary,
leave holes in the allocator, and tried two cures:

| | resident, MiB | µs a purchase |
|---|--:|--:|
| as kept | 504, 504 and 495, 498 | 9.2, 8.7 and 9.0, 8.9 |
| indexes in chunks of 2 KB (8b23934) | 494, 494 and 466, 466 | 9.5, 9.6 and 9.5, 9.2 |
| as kept | 661 and 691 | |
| indexes of only two sizes for each doubling | 699 and 721 | |

Neither was worth it. **Purchases did not get quicker.** Eight engines running `sale` took 11.4 to 12.2 µs
a call against 11.0 to 12.1. An entity that nobody has warmed is three dependent reads away, not two, and
repacking was 1.5% of the engine threads' time in a real sale at 250,000 calls a second. Sampled at 1 kHz
there, it never took more than three samples in 10 ms.

## Loading, checkpoints and rollback

A load only copies rows into chunks. At its end they are dealt to the right number of shelves, and each
is indexed once. On memory that had been touched before, an entity took 55 and 114 ns against 152 and 237.
On fresh memory it took 98 and 126 against 135 and 170: page faults are most of it, and this machine
takes about 5 ms for a huge page. Loading old IDs takes half the time that it did, by sorting without
comparisons.

A checkpoint takes the engine 0.1 ms at most for 128 partitions, as before. Reserving room for the next
one's changes put page faults of 5 to 10 ms there, and was taken out.

A record has no room to say whether it was written since the checkpoint, so the undo log takes every
write. Rollback first became twice as slow at its worst, because undoing a purchase leaves gaps. Now
what was appended comes off the shelves first, newest first, which leaves none.

| ms to roll back | before | shelves | taking off first |
|---|--:|--:|--:|
| 29,000 purchases | 31, 30 | 58, 57 | 24, 28 |
| 16,000, on other state | 15, 15 | 11, 9 | 18, 15 |

So it is about a microsecond a call, as it was. We kept the one with the better worst case.

## Request IDs

A new call used to search two structures, insert into one, and later be read again, removed and
inserted into the other. Now one filter has every ID from the start. A new call searches it once, in a
batch whose cache misses overlap, and later writes to the line that it read. Recent replies are searched
only after a match, so they can have many small indexes, and eviction drops whole chunks and indexes
unread. `cargo bench -p larkspur --bench replies`, µs a call, two runs:

| | before | after |
|---|--:|--:|
| every reply kept | 1.43, 1.91 | 1.59, 1.84 |
| old replies evicted | 1.85, 2.38 | 1.50, 1.87 |
| after 100M calls in the cluster | 2.61, 2.48 | 1.61, 1.96 |
| after 1,000M | 2.80, 2.65 | 1.74, 2.04 |

**Our claim of under four bytes an ID had been wrong.** It was measured just after a load. Pages that grow
by insertion all pass through the allocator's size classes together, and leave each half used: the next
24M IDs took 4.7 bytes each, and 5.3 in the first form of the new filter (72d904f). So pages now share
chunks of one size, and the next 11.5M took 3.2, for about 0.1 µs more a call. The pages' heads are a
fixed 32 MiB in the whole cluster.

## The rest of the process

With entities packed, a real worker with 103 MB of live state and 134 MB of replies still took 1,023 MB.
One worker, 2M fans and a short sale, one run of each:

| | resident, MB | engine's system time, s |
|---|--:|--:|
| as it was | 1,023 | 0.53 |
| no memory touched ahead | 766 | 1.47 |
| and without huge pages | 764 | 0.70 |
| or free memory given back every 5 s | 650 | 2.16 |
| or 4 threads for the store, not 24 | 617 | 1.52 |
| or those threads ending after 100 ms idle | 589 | 1.24 |
| everything given back at once, without huge pages | 420 | 5.59 |

Idle threads were the surprise: each keeps pages of its own. They now end. Touching ahead stays, since it
keeps faults off the engine, but 62 MB does what 248 did (0.29 s in a shorter run), now that no table
doubles. Giving memory back costs faults, so a busy worker does it only when it is 512 MiB over what its
state explains, as after a bulk read of profiles.

That leaves about 300 MB in a busy worker: the 62, some 100 in use, and the allocator's high-water mark
from checkpoints and merges. We did not trace that last part further.

## A load that does not fit

Large values [no longer count here](larger-than-memory.md), since a worker can now drop them.

A survivor used to load whatever it was given, be killed, and pass more on to the others. Now it stops
fetching large values at 85% of its limit, and gives up its loads at 92%. It then reports that it is
*cramped*. Coordinators do not evict it for that, and admit any spare at once. No epoch runs to carry
refusals, so it tells the gateways directly.

Asking the manifest for sizes first would save the attempt, but would need a guess at what they become in
memory. Watching the process needs none. It overshoots: given 600 MB and a limit of 400 MiB, three workers
peaked at 374 to 387 MiB, having been told to stop at 368. So the margin is now at least 64 MiB.

Left out: placement does not know that workers may have different limits, and a replay's own growth is
not limited.
