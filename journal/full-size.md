# 300 GB, and two hours

## The problem

[Dropped values](larger-than-memory.md) and [IDs that expire](expiring-ids.md) had run only on one machine, with 33 GB and for four minutes. There, rewrites of profiles took the sale's p99 to 17.8 s and compaction
added 30% to it, and we blamed the one disk for both. [The figures](../docs/benchmarks/large-state.md) are in the documentation. This entry has what they taught us.

We were right about compaction, which adds 5% on separate disks. We were at most half right about the rewrites.

## How we ran it

- **One copy in Ceph.** Each VM had 24 GB of disk. Three copies needed about 50 VMs for Ceph alone, and two would have filled the fullest of 30. No run here harms a store replica.
- **`bench --wallets-of`.** A run's keys were its own, so every experiment would have loaded 300 GB again. One long run with many phases would have allowed no second thoughts.
  The price is that the checker trusts the first reply that shows a balance or a profile. The workers still check each value's hash, and the loading run read 31,000 profiles back.
- **Twelve rounds.** Two hours are 1.26 billion calls, and about 50 GB of history. Rounds of ten minutes overlap only in their set-up and their check. We have the results of only the first eight.
- **No correlation for compaction.** We had meant to compare seconds with and without it in the long run, but it runs in all of them. Two clusters took turns instead.

## Clean-up stopped at the full size

After the load, `store_bytes` did not change for minutes, and after a restart of the first worker it stayed at 0. Some Ceph VMs were 90% busy, and the first worker's machine had 875 connections to them.

The store had 141,000 objects, so a listing is 141 pages of 40 ms. The whole listing was one hedged request, which counted as late after 1.25 s. So it was sent to one gateway after another, up to all 30, and
each copy slowed the others. It finished only when the cluster was idle. With a single endpoint it would have failed for good once it took over 50 s, and the garbage would then have made it longer still.

| option | |
|---|---|
| A longer delay for listings | Any fixed delay is too short for some size, and a frozen gateway then costs that long. |
| No listing: delete what the last clean-up's manifests named and the new ones do not | It misses the objects that come and go between two clean-ups, which are most. |
| **Hedge each page** | Chosen (508e472). One request is in flight, whatever the size. |

A clean-up now takes about 8 s at this size, also under load. Its cost still grows with the store.

The first worker, which cleans, was among those evicted in three of the four wrong evictions on 96 workers. The listings are our suspect, but 85 s of tracing showed no stall, and we did not repeat that size with the fix.

## Rewrites: the bytes in the steps

On twelve machines, 1,000 reads and 1,000 rewrites a second added 13% to the sale's p99. On three they overloaded the cluster in four runs of seven, with CPUs half idle and the tunnels under half busy.

**A wrong guess.** In the first runs every worker sat at two thirds of its limit, where the allocator gives each freed block back to the kernel. A hub took 36,000 page faults a second. With a limit of 7,000 MiB the
same load gave 242 ms and no refusal, which seemed to prove it, and we began to shrink the value cache. But a profile put the faults at a tenth of the engines' time. And freshly started workers, at 900 MiB of 2,400,
collapsed just the same. We dropped the change. It remains true that a full cache puts a worker of 2,400 MiB right at that threshold.

What is left is the exchange. In overload the first step took 148 ms of an epoch's 270. A rewritten profile goes from the reader to its owner, and again in the redo log to the backup. A read's reply goes to the owner of its ID,
and again in that worker's redo log. By arithmetic that is 107 MB/s between machines, beside the sale's own. Each byte passes two hubs, one after the other, and one connection between them carried at most 197 MB/s. Nothing else
happens during a step, so these times add up. Half of the load gave a p99 of 171 ms. We did not isolate this cause by an experiment.

Two changes would help. Only the second [is built](bytes-as-work.md):

- **Send redo logs beside the steps**, on their own connection. That is over half of those bytes, and no call needs to wait for them.
- **Count bytes as work when shedding.** The controller of a4a1d29 refused 40% of the sale's calls and 35% of the others, although a rewrite has about 300 times the bytes of a purchase.

The outage of the store that overloaded twelve workers looks similar, since late checkpoints make workers spill their redo logs. We [traced it later](bytes-as-work.md#the-outage), on one machine.

## Cold indexes

A worker finds a value through an index for each segment, and reads all of a partition's indexes before its first lookup there. At 300 GB there are about 130,000 segments. After a restart of all workers, every read of a
profile got `retry` for 30 s. The other runs did not show this, because compaction's count of garbage had read the indexes while the cluster was idle.

| option, none built | |
|---|---|
| Finish one partition at a time | It halves the mean wait, and not the longest. |
| Store each value's epoch beside its hash, and each segment's range of epochs | A lookup then needs one run's indexes. But after a full merge one run is everything, so segments need their first keys too. |
| Store a partition's indexes together | About 150 KB and one request for each partition. It needs a new kind of segment, and its upkeep in compaction. We would build this. |

## Few machines make a failure long

We had advised as few machines as hold the rows. Without faults that is right: three machines had a typical p99 of 36 to 48 ms, and twelve 38 to 52. But the survivors load lost rows with all their cores, at about 1 GB a second for 16 cores.
With three machines, a third of the rows is lost, and two machines load it. The pause was 1.4 s with 3 GB of rows and 4 s with 11 GB, against 0.5 s on twelve machines with about 2 GB. So the number of machines should follow the pause that
one can accept. Standby copies of the rows would remove that trade.

Shrinking under load had the same cause. Each worker preloads at 64 MB/s or more, so eight of them took a whole machine for three seconds. The rate should be for a machine, and is not yet.

## Two leftovers

**A damaged value** stopped its worker, and then each heir. Now the worker logs it, asks again every two seconds, and the call gets `retry` when it has waited too long (56377f8). Refusing it at once would need the engine to tell other workers
about one value, and the bound on waiting calls already limits the harm. A replay that needs the value still stops, since it cannot refuse anything. Compaction would have met the same object and stopped the worker too, so it now skips that
merge. That holds for damaged rows as well, because stopping would throw away the only good copy. The simulator fails a run if a member of the newest view reports such a value, as it did when that was a halt.

**The `upgrade` command** loads rows without values, and then reads the values a slice at a time (2777458). A retry continues at the partition that it had reached. It still reads every value once, and the new workers read them all again
before they commit anything. At 300 GB that is minutes, by arithmetic. We have not run it.
