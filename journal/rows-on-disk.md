# Rows on the local disk

## The problem

Only fields of over 255 bytes [could leave memory](larger-than-memory.md). Six workers of 1 GiB refused every call at 30M rows of 100 bytes, and had
dropped their standbys long before. Three workers at 70% of their limit answered nothing once one was killed, since a view needs all its partitions in memory.

The aim is 100M such rows on those six workers, with standbys. With its fields' headers a row is 134 bytes, so a worker holds 33M rows and 4.5 GB, or 40M
after a failure. It has 320 MiB for state. **That is 8 bytes a row, for the index and the cache together.** The commit rule and the stored formats must
not change, there must be no setting, and a sale whose rows fit may cost at most 3% more.

## Wait for a row, or defer its call?

A call that misses a large value is deferred, because its row stays and says what is missing. That does not carry over. A missing row looks like an entity that does
not exist. An epoch's output is a patch to the old row, so standbys, recoveries and rollbacks need cold rows too, and none of them can defer. And what is
cached differs between workers, so each deferral would have to be logged.

So **any read can wait for the disk**, behind `Entities`, and no outcome depends on where a row is. On top of that, the common paths [avoid the wait](parked-calls.md).

## A library, or our own pages?

These were weighed by their documents and by arithmetic. Only the last was built, so no library's speed was measured.

| | memory for a cold row | a read | against it |
|---|---|---|---|
| `foyer`, an entry for each row | an entry of its index, tens of bytes | 4 KB | The index alone is several times the worker's memory. |
| `foyer`, an entry for each block | ours, below | 4 KB | It is a cache, and may drop any entry. A dropped block costs us a whole partition's load. Reads are asynchronous. All the hard parts would still be ours. |
| `fjall`, or RocksDB | about 2 bytes, for filters and block indexes | 4 KB | One tree for all partitions makes dropping one a mass of deletions, and a tree for each makes hundreds of write buffers. It has a journal that we do not need, and threads, so the simulator could not run it. `fjall` refuses all writes after one has failed, and a full disk must be survivable. |
| `redb`, LMDB | none | a page for each level not cached | Rows arrive in order of hash, so each write dirties a page of its own. |
| whole packed pages | none | 128 KB | Under random reads a miss moves a thousand rows to use one. Each new key is a miss. |
| pages as one sorted run each, rewritten when they leave | 2.5 bytes | 4 KB | With a twentieth of the rows in memory, each row that leaves rewrites ten to twenty. |
| **pages as immutable runs, with a tag for each row** | 2.5 bytes | 4 KB | About 500 lines of our own. |

`fjall` is the serious rival, and would bring ordered keys, which maps need. What decided against it is that our problem is much smaller than the one it solves.
Nothing is recovered. Nothing needs a version. And a write nearly always follows a read of the same row, so we know where the old copy is, and can strike it out in memory.
That removes tombstones, shadowing and sequence numbers, which are most of a log-structured tree. What is left runs in the simulator as it does in production.

## The design

- **A row is in exactly one place:** a packed page, the overflow table, or a *run* on the disk. A run is a list of 4 KB blocks in order of hash.
- Memory keeps a 16-bit *tag* for each row of a run, and each block's first hash and checksum. Clearing a tag removes the row. A new key matches a tag in
  about one of 2,000 runs, so creating an entity reads nothing.
- A partition's runs belong to *shards* of about 512 KB, which split as pages do. A shard with over eight runs, or a third of dead rows, is merged.
- **Pages leave whole and in turn,** from whichever partition has most in memory. A row that is read comes back. So a hot row costs one read for each turnover
  of the cache, and the path of a row in memory keeps no note of its use. Rows that were only read are written again, which is the price of having one place.
- **Prefetch.** The engine already names a step's keys in batches of 64, to warm the CPU's cache. Those calls now also start the disk's reads. A standby starts
  them when a part arrives, up to 20 ms before it is applied.
- **Loads** write to the disk on their own threads, once all loads together exceed the memory that is left. So a survivor can take any partitions.
- **Standbys** are judged by what must stay in memory, so they are kept, and a failover stays a promotion.
- The node's device is one file without a name in `--data-dir`, used through the kernel's cache. `posix_fadvise` gives parallel reads, and
  `RWF_NOWAIT` says whether a block has come, so reads need no thread. Writes have one, since the kernel throttles a writer. A folder on `tmpfs` is not used.

| the disk is | what happens |
|---|---|
| absent | All is as before. |
| full, or fails a write | New runs are written before old ones are dropped, so the rows stay where they were. For a minute standbys are judged by their whole size, and those that do not fit go, which frees the disk too. Then the old guard on memory applies. The file leaves an eighth of its file system free. |
| wrong: bad bytes, a lost or misplaced write, a failed read | The checksum is in memory, so even an intact old block is noticed. The read is tried once more. Then the worker restarts, without blaming the running call, and the standbys take over. A read cannot return an error, since it may be in the middle of a rollback. Dropping only that partition would still need a new view, which is most of the pause. After three such restarts the worker does without the disk. |
| slow | New calls are parked, and standbys, merges and writes come back later. What else needs a row waits, and so does the spiller once it is behind by an eighth of the memory for state. The machine is then late for its steps, which is what handovers go by. |

### Purges

A dead row's bytes stay in its run until a merge, and in free blocks until they are used again.

| | against it |
|---|---|
| A purge has each worker merge every run with dead rows, and punch holes. | It rewrites nearly the whole file. The command must hear from standbys and spares, which no checkpoint names, and it can never hear from a frozen or dead worker. |
| **Each write is encrypted with a random key that only memory has.** | Whoever can read the running process's memory can read a dead row until its run is merged. |

The guide already excludes the freed memory of running processes, and the file is now no more than that. It needs no protocol, and covers a disk that is taken out. We did not time the cipher by itself.

### What is designed, and not built

- **Sorted maps.** A tree's leaves are immutable and shared, and its inner nodes know their lengths. So a leaf can be a cell that holds either its entries or
  a block's address and checksum, on the same `Disk`. Comparing by shared nodes then still works. Indexes and the timers' entries are maps, and follow.
- **The index of timers** is in pages by time. Those far from the front can be blocks in the same way.
- **Rows with large values** stay in memory, at 320 bytes for each value, because a value's identity is a cell in its row. One whose values are all absent could leave with their IDs.

## Measurements

One quiet machine with 32 cores and a virtual disk, release builds, and one run of each. Workers have 1 GiB. The store is in memory, and takes 20 to 50 ms for the six workers.
The figures for before are from b852ea0f on shared cores. **Unless it says otherwise, the kernel's cache held the files,** so these show our own costs and not a disk's.

| | before | now | aim |
|---|---|---|---|
| rows on six workers | 30M, with no standby | 100M, with all 1,024 standbys, in 637 to 682 MiB each (two runs) | 100M |
| 20,000 rewrites a second of random rows: p50, p99 | none finish | 7.8, 17.3 ms | p99 50 |
| the same rows again, with a worker killed | none finish | 7.2, 164 ms | p99 250 |
| three workers with 15M rows, one killed: the first answer | none in 45 s, with fewer rows | 0.13 s | 1 s |
| instructions for a call of the sale | 30,897 at 29d719a3 | 30,998: 0.3% more | 3% |

The count of instructions has only the engine. It leaves out the worker's sum of its memory every 20 ms. Each file was 5.4 GB, for about 4.7 GB of rows.

| rows already stored | 10M | 20M | 40M | 60M | 80M | 100M |
|---|--:|--:|--:|--:|--:|--:|
| seconds to add 2M | 3.9 | 4.5 | 5.4 | 6.9 | 6.7 | 7.5 |

The engines' threads used 1,409 s of CPU time in a load of about 290 s, so they were busy four fifths of the time. We have not profiled that. Merges run on those threads.

A smaller run had fresh rows in each phase: three workers of 640 MiB with 6M rows, 10,000 rewrites a second, on nine shared cores and without link-time optimization.
Dropping the kernel's cache twice a second made two of the workers read 367 MiB, which is about a block for each miss. The virtual disk's host may have cached those.

| ms | p50 | p99 |
|---|--:|--:|
| with the kernel's cache | 8.9 | 23.7 |
| without it | 9.9 | 24.0 |
| without it, and with a worker killed | 10.5 | 46.6 |

### Without the kernel's cache, after merges stopped waiting

Six workers of 1 GiB with 30M rows, of which about a seventh fit in memory. The files had 1.1 GB each, and the workers took at most 681 MiB. It is one run on a machine with a load of 65 to 80 on 32 cores,
without link-time optimization. Each phase has fresh rows. The files were dropped from the kernel's cache four times a second, and the workers read 3.8 GB in the last three phases. The virtual disk's host may have cached those.

| 20,000 rewrites a second, ms | p50 | p99 | aim | parked, of 200,000 |
|---|--:|--:|--:|--:|
| with the kernel's cache | 16 | 37 | 50 | 54 |
| without it | 16 | 34 | 50 | 15 |
| without it, and with a worker killed | 19 | 128 | 250 | about 2,000 |
| without it, while the survivors load new standbys | 23 | 57 | | about 4,000 |

The last row is the case that had a p99 of 512 ms, with 100M rows and a tenth of the rate. Merges that do not wait, the thread for writes and parking came together, so we cannot say what each gave. **We did not repeat the run with 100M rows.**

Three workers of 1 GiB with 15M rows answered 0.18 s after one was killed.

With 600,000 rows and 2 MB of them in memory on each of three workers, we damaged or truncated one worker's file three times under 2,000 rewrites a second. Replies paused for 68, 49 and 95 ms, no call was refused, and the count and the rows were right.

### Wrong guesses

- **Our load generator picks the same "random" rows in each run.** So the run with the kill rewrote rows that the run before it had just brought into memory. We noticed
  because a third run, with the kernel's cache dropped twice a second, read only 408 MiB for 200,000 rewrites. Its p99 of 27 ms says little.
- With that cache dropped while the survivors loaded new standbys, even 2,000 rewrites a second had a **p99 of 512 ms**, and the workers read 3 GB in ten seconds. We suspect
  merges, which read whole runs without a prefetch, on the engine's thread and behind the loads' own reads.
- We expected a file of under twice its rows. Under endless rewrites a small partition's levels off at 2.06 times, with dead rows, padding and gaps.
- The killed worker was evicted for its silence, after 90 ms, and not for its closed connections. Perhaps the kernel frees the file before it closes the sockets.
- In the simulator a lost disk unwinds, and a read inside a function is then caught as that function's panic, which now and then prints a report of nondeterminism.
  Nothing of that turn is used. A real worker does not unwind.

## What is tested

- Unit tests compare a partition with a map through splits, merges, blind writes and failed writes. Others count the reads for a row and for a new key, the memory of the
  index, and the prefetches, and damage a block.
- The serial oracle checks 546 seeds of 13 kinds with every row sent to the disk before every step, and a replay without a disk must give the same digests. A quarter of the seeds for
  rollbacks, redos and rewinds run again that way.
- The simulator's `--disks` passed 1,200 seeds, of plain runs, maps with standbys, handovers and cramped recoveries. They made 234,000 reads, and 369 disks lost rows.
  Its states are too small to split a shard. On seeds of their own, its disks also stall.
- It finds each of four planted bugs within ten seeds.
- Two real workers with no memory for rows have a slow disk, which is then overwritten.
- A real worker of 512 MiB writes 600 MB of rows, and reads them back before and after a restart. The older test of a worker whose rows do not fit now gives it a folder on `tmpfs`.

## What remains, in order

1. **Sorted maps, indexes and timers stay in memory.** So do 9 bytes for each ID, and every entity with a large value, with more than a few entries, or with over 4 KB of short fields. One map of 6M entries still fills a worker of 1 GiB.
2. **Some reads still wait in the step:** those of timers and jobs, of deferred calls, of copies for other workers, and of rollbacks. `posix_fadvise` can also wait, if the disk's queue is full.
3. Jobs, index builds and saving again read a whole partition for each batch of keys, from the disk and on the engine's thread.
4. Timeouts for loads, and the coordinators' estimate of who has room, still assume that state fits in memory. Restarts and moves at 100M rows are unmeasured.
5. Only [a check by hand](rows-on-disk-check.md) fills a real file system, or runs the recorded checks with a small cache. `EPOCHWRIGHT_ROW_MEMORY` sets its size in KiB, and `EPOCHWRIGHT_DISK_DELAY` slows each read.
6. A worker above 75% of its limit still drops its standbys.
7. We have not compared it with PostgreSQL, nor profiled the bulk load.
