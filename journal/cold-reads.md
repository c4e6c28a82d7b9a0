# Cold reads that flooded the store

## The problem

The whole sale, at 2660dcc3, had 96 workers and 300 GB of profiles in Ceph, and 1% of its calls read or rewrote one. Cold reads took 8 to 60 s, and nearly all were refused.
Ceph answered `SlowDown`, checkpoints came up to 90 s apart, and most purchases of each peak were refused at first. With 10 GB, an earlier build had worked.

## What the run shows

- The load took about 260 checkpoints, with 3.4 GB for each worker, of which compaction read a tenth. So a partition has about 240 segments of 1.2 MB, and the cluster 250,000. We did not count them.
  A run of over 1 MB is not merged again until there is garbage.
- At one of Ceph's gateways, most reads were of about 3 KB, which is such a segment's index. There were as many `HEAD` requests.
- The first 30 s had about 8,000 reads of profiles, and 194 fetches ended. Only 340 calls were parked. An owner that has had no answer for a second sheds such calls at once.
- Owners changed about every 7 s.

## What one cold read cost

These are from the code, for a partition of 240 segments.

| | requests before | after the first changes |
|---|---|---|
| With no handover | 1, of 33 KB | 1 |
| After one, in a partition that the owner itself stores | 242, of 0.8 MB. Its reader did not use the indexes that its writer had built. | 2, and then 1 |
| An heir's first read in a partition | 242, since it read all indexes first | 34 to 242, and then 1 wherever the index is known |
| If one of those fails | All again, 50 ms later | Only that one |
| After each checkpoint | The manifests, for which all reads waited. Then each new segment's index. A new lock also let the same 240 be read again beside the first attempt. | Nothing, until a value is not where it was |
| A request that gets `SlowDown` | A `GET` and a `HEAD` at each gateway in turn. The `HEAD` was meant for truncated objects. | A `GET` at each |
| In flight, for each owner | 48 to 384, each copied to the next gateway when late | 2 to 384 |

So the first reads asked for 250,000 requests at once, from a store that has given about 3,000 a second, and each heir asked for its share again.
The 32 owners kept at least 1,536 of them in flight. That is half a second of the store's work, and a request is copied after a quarter.

## The first changes

- **A search begins with what is known.** Only the right value has the right hash, so any block under its key is worth a try, even by an old manifest. Unknown indexes are read newest first, 32 at a time, until it is found.
- **The writer and the reader share their indexes,** and each is kept as it arrives.
- **A refused read makes no `HEAD`.**
- **Cold reads have a window of their own** (`backend/yielding.rs`). It halves while the process has a late upload, or most of those reads take over 125 ms or fail. Values go before indexes. Loads, merges and a replay's reads do not yield.

In `cold_reads.rs`, four workers share a store that takes 400 requests a second, on a paused clock. Each has 512 cold reads open, and an upload takes eight turns in the store's queue.
The mock has no gateways, so the old window and its copies are not in it.

| | the longest checkpoint | cold reads a second |
|---|--:|--:|
| without the window | until the reads ended, after 30 s | 399 |
| with it | 0.9 s | 373 |

Our first rule called any upload late after half a second. A distant store whose uploads always take longer then got 23 reads a second. Now late also means twice the quickest so far, and it gets 1,600.

## On real processes

Those changes were not enough. Nine workers on nine pretended machines had 18 partitions of 100 segments, which is 2.4 GB. All were restarted, on a mock S3 that serves 250 requests a second and answers `SlowDown` once a second's worth are waiting.
The sale then ran for a minute at 4,000 and 18,000 calls a second, with 2% on profiles. So its peaks asked for more than the store had. Every 5 s an owner was slowed, which gave about 15 handovers.

With the first changes alone, the collapse came back in two runs of two, the first on six workers with 200 segments. Fetches took 8 to 17 s, and 47,000 and 276,000 purchases and other calls were refused.
In the first, 30 s passed in which nearly all requests were for indexes. It also showed that a load began its group of partitions again after any refused request, so that one restart had not ended after two minutes. That has since been mended.

**These runs count requests well, and say little about purchases.** The machine had three to six runnable threads for each core. With all changes below, a fetch took one request from the first second on.
No purchase was refused while the machine had about three, though the store was far behind. With more, all functions were refused alike, as before.

## Indexes come from the keeper

Nothing but its index says what a segment holds, and the indexes lie 1.2 MB apart.

| option | |
|---|---|
| **Every holder of a partition asks its keeper for the indexes, after each checkpoint** | Chosen. It takes 16 bytes a value on each of three workers, and one new kind of connection, which no epoch waits for. |
| An heir asks when it needs them, or asks for each value's place | The keeper is often the slow or dead machine that the heir has replaced. An eviction would lose the indexes, too. |
| They ride in copies and feeds | A feed has writes, which know nothing of segments or merges, and it is on the commit path. |
| Standbys read indexes in the background | It takes 750,000 requests in place of 250,000. |
| Each partition's values get one stored directory | It would spare a restart its reads. But it is a new format, and does nothing for data that is already stored. |
| Compaction makes one run, which can be bisected | It writes 300 GB again, and leaves 75,000 indexes. |

A keeper read all its indexes anyway, to count the garbage. It now does so at once, and all keepers together have 192 of those reads in flight. The count used to allow each 32.

The answer has the partition's whole stack, so an heir needs no manifest either. A standby that becomes a keeper takes its hints as its indexes, and reads the stored ones only before it calls a value lost.

| requests, with 200 segments | before | now |
|---|--:|--:|
| an heir's first read of the oldest value | 202 | 1 |
| a new keeper that was a standby | 200 | 0 |
| a restart, for a keeper and two heirs | up to 600 | 200 |

## Old IDs

With the hints in place, the mock store's queue still stayed full, and one checkpoint took 12 s. Most requests were now for the indexes and blocks of replies.
The sale repeats 1% of its calls, some of them long after the first time, and an heir has only the replies since the last checkpoint. Each worker could have 32 searches with 32 requests each in flight, and none yielded.
A refusal made a whole search begin again. That may also be why the second attempt had `SlowDown` with no cold read at all.

Lookups now have a window like that of values. It is their own, since a new call whose ID matches a hash waits for one. In the test above, the longest checkpoint fell from 30 s to 0.85 s, and lookups from 330 to 304 a second.

## Why the purchases were refused

We first took it for the late checkpoints, and the run refutes that: the next attempt had none for two minutes, and passed a peak. The gateway's record shows two stages.
First epochs took 60 ms, and calls queued for them even at the off-peak rate. Then three flows were throttled, the queues were empty, and purchases passed at exactly their usual rate until the peak ended. We found three causes that fit.

1. **The size of epochs took busy hosts for a full network.** [A wait beyond the usual counts as work](bytes-as-work.md#bytes), as far as the epoch's bytes can explain it, at 40 ns each. That is 25 MB/s for the whole cluster, and the peak's profiles are 82 MB/s.
   So they explained any wait. Epochs shrank, which did not shorten them. Bytes now explain only what 100 MB/s for each owning machine would take.
2. **[The rule for the mix](overload-mix.md) passed that on.** A profile weighs as much as 300 purchases, so profiles are throttled first, and purchases had grown alike. Refusing purchases gives neither the store nor the network any room.
   The first changes exempted a function whose calls mostly fail. Now none holds back others if a third of its calls fail, or half of them wait for the store or move over 8 KB.
3. **Rewrites could use up an epoch's bytes,** after which its reader took no call of any flow. Nor did that make them the longest queue, so they were not shed. The flow with the most bytes now leaves the others up to half.

The gateways' test bed has the sale's rates, with 2,500 rewrites a second in the peak, and a network of 800 MB/s. These are the large and the small calls that were refused in its six seconds of peak. Its large calls have no past that the second cause could act on.

| each epoch waits longer by | before | a learned bandwidth | the first cause mended | and the third |
|---|--:|--:|--:|--:|
| 30 to 90 ms | 7,469 and 0 | 5,964 and 0 | 0 and 0 | 0 and 0 |
| 40 to 100 ms, in every other second | 4,678 and 0 | 0 and 0 | 0 and 0 | 0 and 0 |
| 80 to 120 ms, from the peak's start | 9,596 and 1,630 | 11,659 and 1,302 | 2,537 and 256,696 | 2,094 and 0 |

**The learned bandwidth failed.** It let bytes explain only as much as the quickest epoch of the last 30 s had needed for them. That needs no constant, but epochs that have shrunk never show a higher one.
And mending the first cause alone made the last row far worse, since its epochs then grew until they met the third.

## On the 300 GB

A rehearsal of 270 s had all of this except the window for lookups. After a restart of all 96 workers, **cold reads took 22 to 28 ms,** through handovers, and the slowest keeper had read its indexes after 52 s.
Peaks with quiet owners refused nothing. Two things still failed:

- **Hosts took two or three cores from the owners in one peak, and 1.6M calls were refused,** of all three functions alike. Epochs took 140 to 500 ms, and steps without profiles were as long as the first.
  Only about 165,000 calls a second ran. The first attempt's collapses passed 60,000, but we have not compared the two on equal hosts.
- With four slow machines in the store, its gateways came to answer `SlowDown`, and for 20 s hardly any read was answered. Purchases went on. There were 250 to 670 lookups a second meanwhile, which did not yield yet.

### A collapse that did not end

In another run, a whole team's hosts were busy. There were 50 handovers, and commits stayed under 30,000 a second even at the off-peak rate. Retries were 390 MB/s, so we first blamed those.
But for 6 s the gateways appended almost nothing and were hardly late, while quiet owners sent 30 to 60 MB/s each. **In the worst 16 s, owners counted two to four repeated IDs for each new call.**

A view's new readers begin at the oldest record that has not wholly run. In an overload, late records run newest first, and only 128 KB of a reader's calls can be shed in an epoch, which is four rewrites.
So the oldest record hardly moved, and each heir ran seconds of input again. Readers already kept the order while workers were failing, for that reason. They now also do for 3.5 s after a handover.
**We have not measured what that gains,** and it has no test of its own.

## What stands in the way

- A light flow still runs ahead of a limited one, and an heir repeats those calls. Only a cut that named what has run beyond each shard's end would stop that.
- **Refusing a large call costs nearly as much as running it,** since a gateway must read it first. `Retry-After` is always 1, and our clients pause for at most a second, whatever a call's size.
  A longer pause would drop a call from [its line](../crates/gateway/src/waiting_room.rs). In that run, about half of the retries' bytes were rewrites.
- In an overload of the workers themselves, functions get equal parts. So purchases lose calls before all calls to profiles have stopped. A priority for either function changes that.
- **A restart of all workers still reads each index once,** which is 250,000 requests for 300 GB. An owner that needs one sooner reads it itself. Only a stored directory would end that.
- A fetch is not cancelled when its calls get `retry`, or when its partition moves. So beyond the store's rate, fetches queue for many seconds, and calls succeed on a later attempt.
- A window never closes entirely, so each worker may send 16 reads a second for values and 16 for replies, however late they are.
- If a store that was quick comes to take over 125 ms for good, whatever its load, a worker gets only that many until it restarts.
- Where machines have under about 50 MB/s each, a flood of large values can make epochs grow to their limit of 16 MB.
- Rewrites add to checkpoints, and nothing here limits them.

## What is tested

`cold_reads.rs` counts the requests. It also gives an heir and a new keeper old hints, and hints with each byte changed in turn. `handovers.rs` restarts real workers, and sees their heirs read only values.
The simulator has neither the hints nor the windows, so no planted bug is in them.
