# Who knows which events were dropped

## The problem

Each log decided by itself which events had expired, and was then asked what it had dropped. The embedded log kept a clock, a file of ages and a file of digests.
On Kafka, workers trimmed by timestamps, lent quiet topics to Kafka's own retention, held three elections to free one segment, and kept notes in the offsets of a consumer group.

[W7](bugs/W7.md) took seven fixes and [L18](bugs/L18.md) three, and each left a narrower case open, as did [W39](bugs/W39.md). Then [L28](bugs/L28.md) showed the common cause:
a broker's size limit deleted 271 of 420 events, and no reader was told. Whatever the log lacked counted as expired, and whatever it showed counted as kept.

## The options

| where the record is | for | against |
|---|---|---|
| In each log, as before | No change of the protocol | It is written once for each kind of log. Kafka's notes need a right and a group's coordinator, and can expire. A full disk takes no note. |
| In the store | One place for all logs | Gateways would have to poll it, and a purge would race with expiry. |
| In the control log | Every gateway already follows it, it orders racing changes, and it is as durable as a commit | Each checkpoint's cut must repeat it, so it must stay small. Nothing is dropped while no epoch commits. |

We chose the control log. The store was only weighed, not built.

## The design

A topic's record has its incarnation, each partition's start with the digest of the record before it, the ends that it has reached, and a few notes of ages.
Whoever wants to drop events appends a request, which names the record that it replaces. Worker 0 copies it into a cut, unless that record has changed. Only after that cut is the log trimmed, and worker 0 repeats a trim that is missing.

**The request decides nothing by itself.** If it did, it could land between the draft of a checkpoint's cut and its append. A reader that began at that cut would then not know of the drop.

**Ages are running time:** the sum of the steps between cuts, each counted as at most a second. So no jump of any clock expires an event, and a stopped cluster expires none.
All topics share 4,096 notes of ages, and one gets at most 72. A day's retention is then up to 20 minutes late.

**What the log lacks after the recorded start is a loss.** Readers that would skip it get an error until an operator runs `accept-loss`. Calls go on, since stopping them would bring no event back.

**Kafka's last segment.** No trim deletes it. One filler record, dated more than `segment.ms` after the partition's newest, makes every replica begin a new segment, with no election. In a first trial the bytes left three brokers within 12 s.
A record that takes an offset had once been rejected, because it would expire waiting cursors. It does not, if the start stays just before it. The price is that Kafka's own consumers see it.
Dropped events that share a segment with kept ones cannot be erased. Copying the kept ones would change their offsets, so `purge` fails and says why.

**Topics of the earlier release** get their first record from the log's bounds. The first version took those at their word, which was wrong: the bundled Kafka forgets its trims at every start, so the upgrade itself would have brought purged events back.
The old notes are now read once more, for as long as a topic has no record.

## Checks

The simulator races late requests with each other and with faults, and requires that no recorded start ever goes back, also across checkpoints. Two planted bugs belong to that.
The gateway's tests cover a log that shows dropped events, and one that lacks kept ones. `kafka_erasure.rs` measures the segments on three brokers' disks, and `examples/payments/tests/cluster.rs` runs `accept-loss`.

By hand, the earlier release purged 6 of 16 events on three brokers, and the cluster was then stopped and upgraded. The same ten were served, the old cursor went on, and an earlier one got 410.
A purge of the rest took 46 s, as a purge of the earlier release had taken 47 s. When it returned, no replica had more than the 89 bytes of its filler.

## The independent check

It closed three cases that the first version had left open.

**An older copy that grows again.** Worker 0 compares a topic with its record once a minute. Under load, an older copy grows past the recorded ends before then, and a reader without a cursor skipped the gap.
A digest beside each noted end would catch only copies from before the last note. Instead, each worker now checks that its append landed beyond the ends that it knew when the append began.
If it did not, the worker reports an end that no topic can reach. That needs no request and no new field, and it is in the same cut that reports the append, so a stream with `follow=false` cannot get in between.

**A cursor at a start without a digest was believed.** The earlier release had refused it, and the test of that had been deleted. It now gets 503 with a way to go on, since 410 might be as wrong as 200.
So that an upgrade strands no reader, the embedded log reads the digests that the earlier release left, as Kafka's notes were already read.
By hand, after a purge under that release and an upgrade, the cursor at the start went on, and the same offset with another mark got 410.

**`purge` on Kafka could succeed without evidence.** It skipped stopped brokers, took a refused request for a size of 0, and stopped looking when a new event arrived. All three now fail it.
The price is that emitters must pause until the brokers' next check of their segments.

The test that restarts all real brokers after a trim is back, now through `purge` and a gateway. The test of `accept-loss` had failed once, and its output was not kept. It passed 24 of 24 runs on a loaded machine, so the cause is unknown.

## What remains

- A topic's first record is made just after its first event. Records that someone deletes before then count as dropped.
- An older copy of a topic escapes a reader without a cursor if every append that refills the gap also loses its answer or its worker, or if it lacks only events that no cut has reported yet.
- A stopped replica fails a purge only for Kafka's events. For the log's own streams, the replicated embedded log and the store, its disk is still outside the promise.
- Missing rights in Kafka have no test, since the tests' Kafka has no ACLs.
