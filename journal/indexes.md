# Indexes

## The problem

An entity could be found only by its key. The shop kept a map of orders on each show by hand, on one worker, and had no way to keep e-mail addresses unique or to list a fan's orders.
A map that is added later also stays empty for old entities, since no function can list them. [The guide](../docs/guide/indexes.md) describes what replaced that.

In each table of options, only the one in bold was built. The others were rejected on paper.

## Where entries live

| option | verdict |
|---|---|
| A tree in each partition, beside its entities | A write is free, but a query needs every worker, and the commit protocol needs range locks. Uniqueness needs something else. |
| Ranges that split, with a directory | A query reads one shard. But orders by time all go to the last one, and every write must read the directory. |
| Shards by the hash of the entity's key | Writes are spread perfectly, and a fan's three tickets cost 64 reads. |
| Shards by the hash of the first value | One read, and one show is one entity. |
| **Both: the first value chooses eight neighbouring shards of 64, and the key one of those** | A prefix costs eight reads, and a show's writes go to up to eight workers, in groups. |

A unique index uses the hash of all its values in place of the key's, so equal values meet. Its entries still end in the key, which lets it hold old duplicates, and lets one code path serve both kinds.
A claim is a call whose result is not used, so the shard's owner runs it. Phantoms needed no work, since a range of a sorted map already has none.

The numbers 64 and 8 are fixed, so an index cannot use more than 64 workers. A release that changes them must give every index a new identity, and thus a build.

## Finding the old entry

The entity notes its entries' values in a hidden field. Working them out from the old fields would save those bytes. But a dropped index's entries would then outlive a deletion, and every assignment would have to read the old value first.
The note has no key, so a typical row still predicts a new order.

Both languages store MessagePack, so the engine reads indexed values itself, and Python runs only for a conversion.

Entries move before each call of the application's functions, so a callee's query sees them. They must not move before an action starts: Rust has not written its fields then, and whether `+=` has reached the row differs between two runs.

## Building

| option | verdict |
|---|---|
| `upgrade` reads a checkpoint and sends calls, as `purge` does | The command can die, and neither `up` nor a restore runs it. |
| Every type always has a list of its keys | Applications without indexes would pay. |
| **Timers, to which the engine supplies a page of keys** | They run once, give way to calls, and are in the simulator. |

A step runs on an entity whose key was searched for so that it lies in the partition. A partition has no order, so each page of 128 reads all its keys. That is quadratic in a partition's size, and would matter with millions of entities in one.

A version without the index deletes entities and leaves their entries. So an index that returns must not count as complete, even if that version ran for one epoch. A timer that says so could be shed, and so the engine writes the catalog itself as the epoch ends.
For the same reason every build first empties the shards. Dropping is then a build in which nobody has an entry, and needed no code.

**Duplicates.** Refusing the upgrade would need a check across all workers while the old version still writes, and leaving the index unusable would stop every sign-up. So old duplicates stay and are reported.
During a build a new unique value gets `retry`, because letting it in could make a new duplicate.

An application without indexes pays one branch for each call, and one worker looks the catalog up once an epoch.

## Measurements

The first figures are from an optimized debug build with four workers, on a 32-core machine with a load of 80 to 210 from other work.

| | without indexes | with them |
|---|--:|--:|
| The workers' CPU time for one of 36,000 purchases in the shop, two runs in turns | 711, 589 µs | 701, 683 µs |
| Its runs, and the share that was deferred | 1.1, 16% | 1.1, 14 to 15% |

A purchase makes four edits in two indexes. By CPU time the shop keeps 86% of its rate in the worse pair, where the target is 70%.

[A release build on a quiet machine](earlier-figures-2.md#the-sale) agrees on CPU time, with 88 to 92% at 40,000 calls a second. The rate fares worse. These are thousands a second, counted up to the last reply, whose time is known to within a second:

| offered | without indexes | with them |
|--:|---|---|
| 40 | 39, 39, 39 | 30, 29, 30 |
| 60 | 27, 25, 24 | 22, 23, 28 |

That is about 75%. But the shop without indexes kept up with 40,000, so its peak may be higher, and **70% of the peak is not shown.** Both collapse in overload, which we have not profiled.

In one run, a Python application's upgrade indexed 300,000 e-mail addresses in 7.5 s after the command had returned. Meanwhile another call's p50 rose from 14 to 57 ms, and its p99 from 37 to 254.
Afterwards a lookup took 19 ms, a page of 1,000 from all shards 36 ms, and a plain read 8 ms. After a deletion and a purge, no file had that entity's address.

## Checks

The simulator's `--indexes` finds each of ten planted bugs within 15 seeds. It builds indexes with `rebuild`, since its oracle has one version. Real upgrades are tested in the kit and on a Python cluster, without faults.
In one run of the shop's `faults.py`, with 14 kills and freezes, all three indexes matched an export, two of them with 12,243 entries.

**Seed 43 halted in a replay.** A call that needs an incomplete index aborts, and closing an epoch turns that abort into `retry`. We took the abort for final. But it can come from a kept copy of the catalog, which a later step refutes.
By then the call had been marked as shed, which a replay must never do. Now only the one offer treats it so.

**Seed 188 failed with "no progress after the faults", and the test was wrong.** It was no livelock: given more time, the run finished after 144 s.
It draws one shard, a slow log and epochs of one byte, so the cluster reads about six records a second. The 40 enrolments each had a record of their own, and were each sent again every second or so.
The audit then waited behind hundreds of those records. We first blamed the audit's own repeats, and then fetches of one value at a time, which changed nothing.

With such epochs the enrolments now share one record, as they would at a gateway. No call, check or time limit has changed. With that draw forced on 60 seeds, 22 failed before and one fails now.
In that one, calls resume a little over 30 s after the faults. [An independent check](promise-check.md#simulator-seeds) traced such a seed to the same queue of repeats.
