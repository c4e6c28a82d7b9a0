# Cold reads that flooded the store

## The problem

The whole sale, at 2660dcc3, had 96 workers and 300 GB of profiles in Ceph, and 1% of its calls read or rewrote one. Cold reads took 8 to 60 s, and nearly all were refused.
Ceph answered `SlowDown`, checkpoints came up to 90 s apart, and most purchases of each peak were refused at first. With 10 GB, an earlier build had worked.

**Nothing below has run on that cluster.** The counts come from mock stores.

## What the run shows

- The load took about 260 checkpoints, with 3.4 GB for each worker, of which compaction read a tenth. So a partition has about 240 segments of 1.2 MB, and the cluster 250,000. We did not count them.
  A run of over 1 MB is not merged again until there is garbage.
- At one of Ceph's gateways, most reads were of about 3 KB, which is such a segment's index. There were as many `HEAD` requests.
- The first 30 s had about 8,000 reads of profiles, and 194 fetches ended. Only 340 calls were parked. An owner that has had no answer for a second sheds such calls at once.
- Owners changed about every 7 s.

## What one cold read cost

These are from the code, for a partition of 240 segments.

| | requests before | now |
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

## The changes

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

## Why the purchases were refused

**We do not know.** We first took it for the late checkpoints, and the run refutes that. In the next attempt, without calls on profiles, no checkpoint was announced for over two minutes, and a whole peak passed with nothing shed.
Unsaved bytes were at 27 MB when the first refusals came.

In each failed peak, the gateway that we looked at throttled three flows, and purchases passed at about their off-peak rate. That is what [the rule for the mix](overload-mix.md) does when a throttled function gets next to nothing:
all that have grown with it are held to their usual rates. And by the code, a throttled function whose calls are shed for the store counts as getting nothing. That is wrong in any case, so such a function now holds back no other.

But it need not be the cause, since other things fit too:

- Two of the collapses began 4 s before their peaks, just after handovers, with calls waiting 50 to 300 ms for an epoch.
- Workers shed 3,000 to 8,000 calls a second of that gateway, even at the off-peak rate.
- It then refused 500,000 attempts a second, among them 3,000 rewrites of 33 KB, and calls waited up to 0.5 s in it.

## What stands in the way

- **An heir still reads each index once.** Nothing but that index says what a segment holds, and they lie 1.2 MB apart. The first owners need about 165,000 requests, which is a minute of that store, and most cold reads will be refused meanwhile.
  Each further heir pays for its own share. None of these was built:

  | | against it |
  |---|---|
  | **An heir asks the keeper,** which has a partition's indexes in 150 KB. This is what we would build. | It is a new message between workers. |
  | Standbys read indexes in the background. | It takes 500,000 requests, even if nothing is ever read. |
  | Each partition's values get one stored directory. | It is a new format. |
  | Compaction makes one run, which can be bisected. | It writes 300 GB again, and leaves 75,000 indexes. |

- The second attempt had `SlowDown` for minutes after an eviction, with no cold read at all. A partition's new keeper reads all its indexes to count the garbage, which may be why. Those reads now yield too, but we have not traced it.
- Lookups of old IDs do not yield.
- If a store that was quick comes to take over 125 ms for good, whatever its load, a worker gets only 16 values a second until it restarts.
- Rewrites add to checkpoints, and nothing here limits them.

## For the next whole sale

Record the calls that ran for each function, and which flows are throttled. Run one peak with only rewrites and one with only reads, to tell the causes apart.

## What is tested

The tests of the snapshot crate, the gateway's unit tests and the simulator's usual ones pass. Eight of the nine new tests fail without their changes. The other guards distant stores against the new window.
With 200 segments, the old code took 202 requests for a first read after a handover, also on the worker that had written them, and 3 for a read after each later checkpoint.

Ten of the simulator's twelve long tests passed, and the other two were stopped unfinished, among them `two_thousand_seeds_keep_every_promise`.
No test with real processes or with Ceph has run, and the simulator does not use the window. The planted bugs were not run.
