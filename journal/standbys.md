# Hot standbys

## The problem

A failover loaded the lost partitions from the store, so its pause grew with the state and waited for the store's own failover. An independent check of cd38d0cb measured 0.6 to 0.7 s when one of twelve machines failed,
4 s for one of three with 11 GB of rows, and 17 s for a zone, of which at least 4.7 s was loading. [Mirrors](mirrors.md) and [shared reads](shared-reads.md) had shortened the load, but could not remove it.
A [planned move](moving-partitions.md) had a third mechanism, which followed checkpoints through the store. And every survivor [rolled back](rollback.md) to the checkpoint, and redid all epochs since.

Two things had changed. Every epoch's writes are [in the log before its cut](recorded-outputs.md), and they are one stream that is already split by partition. So a second copy of a partition only has to apply bytes that exist anyway.

## The design

A partition outside the engine is a replica at some accepted epoch. A view turns the engine's partitions into replicas, brings the owned ones to the last cut, and promotes them.
A failover, a move, a relief, a return and a restart differ only in what the new owner has already. [The manual](../docs/internals/recovery.md#standbys) has the rules. These were the choices.

### How an owner gets back to the last accepted cut

| option | cost of a view | |
|---|---|---|
| Roll back to the checkpoint, and redo from the log. | It reads every output since the checkpoint: about 180 MB at 250,000 purchases a second and a gap of 3 s. | This was the state before. |
| Roll back, and redo from outputs kept in memory. | An estimated 3 µs for each purchase since the checkpoint, or 190 ms on 12 workers at that gap. | Not built. It ties the pause to the gap, which we want to lengthen. |
| Take back only the unconfirmed epochs. | A few epochs' writes, and one copy of the stream if a checkpoint was in flight. | Chosen. |

The before-images were there already, so a savepoint is a few lengths. It is skipped for a partition that an epoch has not changed.
One shortcut failed on paper: events that an unconfirmed epoch removed from the outbox are in their topic, so it seemed that a rewind need not put them back. But a checkpoint stores the outbox as a difference,
so replicas that disagree would leave a chunk in the store for ever. A rewind is therefore exact.

### How outputs reach a standby

- **From the log** needs no new connection. But each worker would read nearly every shard, which is all input and all outputs, 96 times over.
- **In the next epoch's steps,** as the old redo logs went. The standby is then part of the barrier, and the last accepted epoch has usually not arrived when its owner fails.
- **On a connection of its own, pulled by the standby,** was chosen. The engine's thread only appends to a queue. A worker that is no member can subscribe too, which gives us planned moves and the return of an evicted worker for nothing.

Small outputs ride in the cut and are not fed, so a quiet cluster sends nothing more. In the background a standby fills gaps only from its owner's last five seconds, and is loaded again if that is not enough.
It reads the log only when it is promoted. That keeps one reader of outputs instead of two.

A standby is applied on the engine's thread, in slices of about 0.2 ms while that waits for a step. A thread of its own would need a handover at every promotion, and would compete for the same cores.

### Where standbys go

One standby worker for each owner would need one connection, but a failure would double that worker's load, and every step waits for the slowest. So each owner's standbys are spread over all the workers that are farthest from it.
With 12 workers in two zones, the busiest survivor of one failure has 101 partitions where 94 would be even, because only the other zone takes any. We first left that to the usual rebalancing, 20 s later.
An independent check then found shares of 156 to 258 after several failures and returns, which broke the promise of even shares. Now the same view also swaps some of the survivors' own partitions, along chains of ready standbys, until the counts are equal.

### Repeats

[H23](bugs/H23.md)'s extra step cost 30% for 10,000 epochs after every view. We had assumed that the standby's filter of IDs would end it. That was wrong: the filter is with the partition of the *ID*,
and a repeat must be held back by the owner of its *entity*. So an output now lists five bytes of each new call's hash with the partition of its entity.
A standby that was loaded recently does not know older calls, and still asks for the step. So growing a cluster still pays for it.

### Upgrades

A new version's workers now follow the old version's outputs. They check each checkpoint that their standbys take, in memory, in the form in which it would be stored. So the pause no longer reads the last checkpoint back.

## Measured

[The benchmarks](../docs/benchmarks/failures.md#standbys) compare one build with and without standbys, on a quiet machine at 250,000 calls a second.

- **Standbys alone** took a survivor's recovery from 43 to 118 ms down to 3 to 9 ms, with small and with large state. The p99 of the second of a freeze fell from 197 to 352 ms to 166 to 186 ms.
  So the goal of 150 ms is still missed, and what is left is detection. We did not record the gap between commits itself.
- **The rewind alone** took 0.4 to 3 ms.
- **The cost** is 14 to 16% of the workers' CPU time, or about 6 µs a call, and 1 to 4 ms of the median. We had expected 1.5 µs, which is only the applying. Each worker also sends and receives eleven messages an epoch.
  [A later profile](where-the-cpu-goes.md) found that half of it was applying, and most of the rest was waking threads.
- **The store was a folder in the page cache,** from which a survivor loaded its share in 10 to 41 ms. A remote store and a larger state would widen the difference, but were not measured.

## What went wrong

- **Quick moves made the search for bad input slower.** Each worker that a poisonous call had killed was back within a second, which doubled the number of views. Every view makes gateways repeat their calls and screening begin again,
  and in the simulator's seed 101,202 a bystander waited for over 30 s. While there are strikes, a planned view now waits 1.5 s, as it used to at most.
- **The simulator found a partition that was held twice,** in a view whose standby was also its owner. No coordinator makes such a view, but no answer may depend on that.
- **Every real feed panicked at first,** on a buffer of size zero, and the cluster still gave right answers, from the log and the store. A fallback hides a broken fast path, so a test now checks what a real failover loads.

## Left out

- A promoted standby has no large values in memory, so calls that read them wait for the store.
- The coordinators know whether a worker keeps its standbys, but not which ones are ready. A view that moves a standby drops the old one before the new one is loaded. [Both have changed since](standbys-first.md).

## An independent check

It read the replicas, the feed, the recovery and the rewind, and ran 915 new seeds of `--standbys` at ef722899, in four ranges that begin at 7,700,000 and every 30,000 after that. It found no lost data and no wrong answer.
The seeds had 4,003 swaps, 831 owners lost with their standby, 889 lost while their standbys were behind, and 821 heirs lost before they had standbys.

| suspicion | why the code holds, by reading |
|---|---|
| A patch is applied twice, since it comes from the feed, the cut and the log. | A replica keeps one part for each epoch and view, and takes none at or below its reach. |
| A patch is skipped, since a feed drops what has expired. | The reach stops at a cut whose logged output is missing. A promotion then reads the log. |
| An epoch is applied that was never accepted. | Only the part with the accepted cut's view is applied, and only that view's owner can feed it. |
| The first checkpoint after a swap lacks the changes of one that was never announced. | Both a rewind and a promotion join those changes to the next checkpoint. |
| A trim takes outputs that a standby needs. | A standby that cannot reach the checkpoint is loaded again instead of promoted. |

It started no real cluster. So it did not try memory near the limit or without one, feeds that break while steps work, or a purge, a backup, an upgrade or damage to the store during a swap, beyond what those seeds do.

It also read the changed fault tests. `--full-stops`, `lost_output` and Larkspur's tests of scaling are as strict as before.
`damaged_writes` still shows both workers refusing the damage, with the same answers. It did not compare the other transcripts, or run the planted bugs.
