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
  still holds 32 whole partitions, which is 10 GB at the full size.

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
  That cured it on the embedded log. **On Kafka it still stuck**, at 578 MiB of 640 for 90 s, after a long replay, until a new view freed 110 MiB. We suspect the C heap of Kafka's readers, which is
  now trimmed too, but that cure is not confirmed.

The cluster test's heir has since peaked at 425 to 437 MiB in four runs, and once at 498 in a build with a further change that we did not keep. So small limits are not safe with
large values: give a worker 1 GiB. It warns under 512 MiB. Giving values an allocator of their own, or building mimalloc without its pages of 4 MB, is the next thing to try.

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
Running with `TMPDIR` in memory would tell them apart.

## Left as it is

- Compaction reads at 1.5 times the rate of checkpoints. Under constant rewrites of values it therefore settles where two thirds of a stack are garbage (by arithmetic), not at 15%.
- A damaged value stops the worker that reads it, and then its heir. Answering `retry` for that one value would keep the cluster up.
- A replay waits for the store once in each step that reads an absent value, and hands the rest of that epoch to the serial lane.
