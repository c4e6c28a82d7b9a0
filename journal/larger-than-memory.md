# State larger than memory

## The problem

Two machines carry the sale's calls, and ten more held 300 GB of profiles that no purchase reads. A worker could already
[run without its large values](loading.md), but only until they had all come back at 64 MB/s, through the network that the steps use.
Near its limit it refused calls. Now it drops cold values that are in the store, and fetches them when they are read.

The design choices below came from reasoning, unless they have figures. Their alternatives were not built.

## What makes it safe

- **A cell always stands for the same bytes.** Every copy of a row shares it, and a write makes a new one. Dropping empties the cell
  in place. Replacing the cell in the row would have needed the entity's key in the eviction queue, would have left the value alive in the undo
  log, and would have brought it back unaccounted at a rollback. The price is an uncontended lock for each read of a large value.
- **Values are compared by hash.** An absent value used to differ from every other, and the digest had a special case to undo that. Now
  nothing that an epoch produces can see what is in memory, except by deferring a call, which the plan records.
- **A value can be dropped only once the checkpoint that stored it is announced.** One that was merely written may never count, and is then deleted.
  The undo log lists the values that were written in its span, and hands them to the cache when it is released. A rollback forgets them.
- **Nothing is pinned.** An absent value has not changed since the announced checkpoint, so it is the newest entry under its key in the worker's
  own manifest, whatever compaction has done. If the read finds something else, the worker looks at the cell. Only if the present state still has that very cell
  is it damage. Comparing hashes would not do: a value can be overwritten, written back and dropped again during one slow request.
- **Redo logs carry whole values**, as before, so a redo needs none from the store. A preload now takes only hashes.
- **An upgrade's check** used to load partitions whole. It now fetches each value, decodes it and lets it go. The `upgrade` command's own early check
  held 32 whole partitions, which is 10 GB at the full size, until [it too was changed](full-size.md#two-leftovers).

The simulator gives half of its clusters no room for values, and raises and lowers each worker's pressure at random. In 2,048 seeds it
made 22,902 fetches, of which 187 were cut short by a crash and 36 were overtaken by a write or a view. It found these planted bugs:

| bug | seed |
|---|--:|
| a value is sought in the oldest segment first | 0 |
| a value is dropped before its checkpoint is announced | 7 |
| a replay does not fetch what it lacks | 28 |
| a value fills a cell whatever its hash | 91 |
| a preload keeps a value that was replaced | 106 |
| an absent value differs from its own bytes | 200 |
| a fetch that a write overtook is taken for damage | 337 |

It also found a real one, at seeds 1792 and 1891. A call asks for all of an entity's values up to a length. One that it never read was dropped and fetched in turns, and kept the needed one from
being asked for. Asking for a value now counts as reading it.

It missed an eighth planted bug, a fetch that gives up when its object is merged and deleted during the read, since its store never holds one request
that long. A test of the snapshots now does.

## Finding a value

A partition of 300 MB has 75 to 300 segments of values, and any of them may hold a key. The old code read all their indexes into one map, of about 130 bytes
a value, and read them all again whenever one entry was stale. That served for a load, but not for 1,000 rewrites a second. Now each *segment* has a directory of 16 bytes a value,
made when it is written. It cannot go stale, and outlives the view. A value takes one request, of its own length.

Compaction's surveys use the same directories. Before, each read every index of its stack, which with all 1,024 partitions being rewritten would have been about 4,800
requests a second (by arithmetic).

## No background fetch

An heir now fetches nothing until it is read, so a sale causes no traffic at all. We nearly stopped there. But an application with a million values of 500 bytes, all in use,
would then need a million requests after a restart, at the 3,000 a second that our Ceph gives. So while there is room, a short value comes with those in the same aligned 64 KB, about 120
of that size. That needs no pacing, since the traffic follows the demand.

## Calls that wait

A call that lacks a value is deferred, and runs again in every epoch. That is nothing for the twenty or so that usually wait, but a batch of 10,000 cold reads or a dead store
would slow every epoch. Parking them outside the epochs would need a second kind of deferred call in the plan and the snapshot. Instead a worker lets 1,024 wait, and none while the store has been silent for
a second. The others get `retry`.

On three workers with Kafka and Ceph, all three OSDs were frozen for 8 s. Beside 100 reads and rewrites of profiles a second, 3,000 transfers a second had a p99 of 45 to 58 ms in each
2 s of the outage, 46 to 105 outside it, and no refusal. 236 calls on profiles got `retry`, about half of those made, as expected of the reads. All finished once the store was back. The machine was busy.

**One slow request held up all others.** Seeds 835, 937 and 1792 never finished their audits. We guessed that values were dropped before their readers ran, or that 512 quick epochs
were shorter than a fetch. A trace showed something else: values did arrive and calls did finish, but only about 3 to 9 values a second. These seeds allow one request at a time, as a real worker does
when its values are longer than its window of 8 MiB or less. Nearly a quarter of the simulator's requests are slow, by up to two seconds, and hundreds of values waited behind each.
Now a request that has been out for 50 ms gives up its place in the window, and an epoch's share leaves out what has already been asked for. The three runs end after 14 to 18 s, where they had been stopped at 66 or more.

We did not set a least number of requests instead, since eight of the longest values are 128 MiB. For the same reason slow requests give up 16 MiB at most.

## How much to keep

We did not steer by the process's size, because it follows a drop late or never, so the cache would shrink to nothing. The budget is arithmetic: half of the limit beyond a base, less
rows and replies. The process's size is only a backstop, at 75%.

The values were the easy part. Our first workers passed a limit of 320 MiB with 10 MB of values in memory, when 20,000 profiles were read back at once:

- **Values came faster than epochs used them.** Each stays for four epochs, so an epoch now fetches at most 8 MiB. The peak fell from 374 to 325 MiB, in one run of each.
- **A checkpoint on its way to the store did not count as unsaved**, and free memory was given back only every 100 ms. With both changed, the cluster test's heir peaked at
  421 MiB of 448, where it had taken 478.
- **The allocator's holes.** A counting allocator showed 290 MB live in 470 resident, and after a drop 80 MB live in 490. Values share pages with replies and redo entries of their size, and a few
  survivors keep each page. Turning off huge pages, or letting any thread reclaim a page, changed nothing. So the base went from 256 to 384 MiB, and the backstop is
  weaker than we had assumed: it stops growth, and gives little back.
- **An independent check found a worker stuck** at 368 MiB of 420, idle and nearly empty, which stopped commits for over two minutes. `mi_collect` frees only the calling thread's pages. Now each thread frees its own when
  the limit is near, and a worker that is short of memory evicts its replies.
  That cured it on the embedded log. On Kafka it still stuck, at 578 MiB of 640 for 90 s, after a long replay.

## Why an empty worker stayed short

We suspected free memory in the C heap, and trimmed it (793bd38). The worker still stuck, for the minute that the check waited. So we counted live blocks by size, and asked the C library for its own figures.
There were three causes, and the arithmetic knew none of them:

| cause | MiB of 640 | now |
|---|--:|---|
| Resident but not live, mostly holes in mimalloc's pages | 300 to 360 | Above two thirds of the limit, a freed block of 16 to 512 KiB goes back to the kernel at once, and huge pages are turned off. That left about 120 to 200. |
| The cache of decoded values. It kept values that had been overwritten, until others displaced them, and none came while calls were refused. | up to 128, by arithmetic | A sixteenth of the limit, and emptied when memory is short. |
| Four Kafka readers that were behind | 180 | Each queues 4 MiB and fetches 1, not 16 and 4. The worker's inbox takes 8 MiB of records, where it took 256 of any size. |

The first change alone was enough for that reproduction: 2 workers, 200 calls a second on profiles of 100 KB, and three outages of the store. Without it there were 429,421 refusals for
memory, and 6,391 calls never finished. With it there were none. With all three, the check's whole run of eleven steps passed twice with no such refusal, and its longest waits were 15.7 and 17.0 s. The machine was busy.

Giving blocks back has a price. A worker that sat at two thirds of its limit, under 2,500 rewrites and 2,500 reads a second in the cluster, took 120,000 page faults a second. We have no comparison of latency from a quiet machine.
We did not build mimalloc without its large pages, since that takes a compiler flag that every application would have to set.

**A last resort.** No list of causes is complete, and an application can leak. So a worker restarts its own process once it has been short through ten seconds of announced checkpoints,
if a new process with its state would take under half of the limit. The checkpoints show that the store is not the cause, and leave little to replay. Judging pressure by live bytes would also have ended the refusals,
but the kernel kills by resident size.

**Slack.** `Full` is at least 64 MiB below the limit, which put it below `Short` at limits under 427 MiB. Now the lower levels move down with it. The cluster test's heir had peaked at 425 to 437 MiB of 448, and
once at 498. It took 378 with the first change, and 362 and 364 with all three.

The test of a worker with no room for its rows then failed, at 430 MiB of 400. Its load had grown that far within 64 ms, while the process was measured every 50 ms, on the load's own threads. Now that has a thread of its own, whose period follows the room
that is left, and a load works on at most an eighth of the limit at a time. Six runs peaked at 337 to 359.

## Measured

`cargo xtask large beyond-memory --partitions 1024 --partition-mb N --memory-limit 1024 --seconds 15`, at 315cf0a on a quiet 32-core VM with one disk: 8 workers, `sale` at 250,000 a second.
One run of each, and every answer was checked. The disk allowed only 1.3 and 3.8 times the workers' memory, not ten, but 97% of the reads on the folder missed. The reads of profiles
are calls, so their 30 MB/s of replies are stored too.

| p99 of the sale, ms | alone | beside 1,000 reads and 1,000 rewrites a second | their own p99 | with a kill | peak of 1,024 MiB |
|---|--:|--:|--:|--:|--:|
| Kafka and Ceph, no profiles | 58 | 49 | | 133 | 649 |
| 11 GB | 50 | **17,826** | 15,589 | 15,467 | 895 |
| embedded log and a folder, no profiles | 22 | 19 | | 39 | 578 |
| 33 GB | **158** | **179** | 185 | 140 | 858 |

The rows without profiles have no second load, and show the same stretch of the sale. Both bulk loads needed no help, at 80 and 240 MB/s, and no worker passed its limit.

**The aim of 10% is met only by the sale alone, on Kafka and Ceph.** Beside the rewrites that cluster fell behind, refused 4M calls, and had not caught up when the run ended. Its one disk had loaded at 80 MB/s, and this load
asks for 30 MB/s in the log and 60 in the store, each three times over. So we blame the disk, but did not trace it. On the folder the median did not move, at 7 ms, and nothing was refused, so something stalls now and then.
We have not found what. The suspects are the disk, where the log was deleting 33 GB and compaction was twice as busy, and giving memory back, which begins at two thirds of the limit.

We then traced a smaller case, on a machine too busy for exact times: 4 workers of 1 GiB, 2.4 GB of profiles, and the sale at 100,000.

- **The bound on unsaved bytes was not the cause there.** On Kafka and Ceph, 1,000 calls a second on profiles did no harm. At 5,000 the sale's p99 went from 43 ms to 18 s, as above. But the worker that we sampled had at most
  40 MB unsaved of the 89 allowed, and none of its checkpoints was late in that stretch. So we did not build refusals for large writes.
- **The seconds are retries after shedding.** A call that was admitted took 137 ms on average, with a p99 of 534, and the client saw a mean of 4.7 s. The three main steps took 33 ms together, on a machine with no idle CPU.
  The sale had 955,000 refusals for its million calls in that stretch, and the profiles 22,000 for 50,000. Shedding compares flows by engine time, and a gateway by their number of calls. Neither counts bytes in the log or the store,
  so the sale is always a heavy flow. Charging a flow for its bytes is the next thing to try.
- **The stalls on a folder did not appear.** With the folder in memory, the sale alone had a p99 of 7 to 21 ms in each 2 s, at limits of 704 and 1,024 MiB. That points to the disk, but does not prove it.

[Later runs](full-size.md) had 300 GB, and separate disks.

## Left as it is

- Compaction reads at 1.5 times the rate of checkpoints. Under constant rewrites of values it therefore settles where two thirds of a stack are garbage (by arithmetic), not at 15%.
- A replay waits for the store once in each step that reads an absent value, and hands the rest of that epoch to the serial lane.
