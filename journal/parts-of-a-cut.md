# The parts of a cut

## The problem

At b852ea0f [all outputs passed through worker 0](one-append.md), which appended them with the cut. That entry guessed 1 ms for it. On twelve machines with eight workers each, at 250,000 calls a second, a trace showed:

| a typical call waited for its cut | 103 ms |
|---|--:|
| the machines finish, and their reports reach worker 0 | 36 |
| one record of 1.3 MB goes from worker 0 to the log's leader, and the answer comes back | 39 |
| the leader sends it to a follower, which syncs it | 26 |

So the outputs crossed the network three times in a row, and the second time on one connection. Four ways to record an output had also grown up, two of them for Kafka.

## The options

| | |
|---|---|
| Each part is a record of a new stream. The replicas' ledger holds the cut back until it has applied the last part. | Not built. This was the plan. Waiting cuts would be part of Raft's snapshot, with a new stored format, a bound and a rule for dropping them. The stream would need its own trims, purges, fence and place in `move-log`. A lone log has no ledger, so the rule would be written twice, and it would sync twice in a row. |
| The parts are control records, and readers count them. | Not built. Every reader would get 13 records an epoch instead of one, and the rule that accepts a cut would change. |
| Parts go to all three replicas, with no leader. | Not built. It is a consensus protocol of our own. |
| **The leader holds the parts in memory, and appends them as one record.** | Built and chosen. Commit 65176836 had tried it for a healthy cluster. |

The earlier objection to the last one was that a new leader has none of the parts, so every writer must send them again. But writers need that code in every design, since the outcome of an append can be unknown.
What it really costs is that replication begins only with the last part. We expect that to be the time to send one cut to a follower: 19 ms in the trace above, and in proportion less once epochs are shorter.

In return the log stores what it stored before. Nothing changed in Raft's commands, the snapshot, trims, purges or the fence of [W59](bugs/W59.md), and the rule has about 100 lines, which the lone log, the leader and the simulator all run.

## What it needed

- **Readers see the same cut.** A cut names the hash of the one before, so worker 0 can hash only what it knows when the epoch ends: the *head*. The plan was to let `ends` lag by an epoch, and to flag cuts that bind a version.
  Instead each part has a small *label*, with its input, its shards' ends and its outputs' checksums. The leader only concatenates, and decoding puts them back into one `Cut`. Gateways, standbys, redos and replays did not change.
- **Every member reports in every epoch,** even an idle one. A reader that starts at any cut needs the end of every shard, and worker 0 no longer knows them. That also moves the ends past pieces of outputs, so the empty shares that did so are gone.
- **A version's types** belong in the first cut that has its outputs, and worker 0 cannot know which that is. So it puts them in each head until it has read such a cut, and decoding drops them from a cut without outputs.
- **Finding out that the leader has changed.** A part is answered at once, so that a machine that cannot reach the log is the only one that reports a wait. An answer that came only with the cut would have made all machines look alike.
  So a machine may believe that a dead leader has its part. Its next part shows the new leader the gap, and is answered with "send again". If no epoch follows, it repeats its newest part after 200 ms.
- **The leader keeps parts until some machine has read their cut as accepted.** We first meant to drop them once the cut was stored. But a stored cut does not count if the append before it has failed, and must then be appended again.
  Repeats now end at the leader, so readers see a second copy of a cut only after such a failure or a change of leader.
- **A planned view** travels in worker 0's part, and is appended right behind its cut. It is sent only once, since a repeat could land behind a later cut.
- **One machine is one part.** There every worker is its own hub, and 32 parts an epoch would only wake the log more often.

Outputs no longer ride in cuts, and no longer move to another shard or into a cut when a shard stalls. All are fed to standbys. Two settings went.
One other way is left, because a transaction may write more than a record holds: an output beyond its worker's share of 4 MiB is appended to a shard first, and the part names its pieces. So the shares stay too.

## Measured

A quiet machine with 32 cores ran the sale for 4 s on twelve workers, with `--machine` to pretend that they had several. The commit before this change and this one took turns, as release builds, and every run passed the checker.
Each cell is the range of three runs, in ms. `cut_append` is a mean.

| | p50 before | after | `cut_append` before | after |
|---|--:|--:|--:|--:|
| 4 machines, 3 replicas with 3 ms added to each sync, `--step-delay 5ms`, 250,000 a second | 92.0–95.3 | 89.7–92.0 | 11.9–12.1 | 11.3–11.6 |
| the same without the delay | 20.6–20.9 | 20.3–20.9 | 9.9–10.1 | 9.9–10.0 |
| the same at 200 a second | 14.1–14.3 | 14.2–15.0 | 7.8–7.9 | 8.1–8.4 |
| 12 machines, 3 replicas, nothing added, 250,000 a second | 13.5–14.8 | 14.7–14.9 | 3.3–3.6 | 3.5–3.7 |
| 1 machine, a lone log, 250,000 a second | 10.7–11.3 | 11.6–12.0 | 2.2–2.4 | 2.4 |

**So on one machine it gains nothing, and costs up to 0.7 ms.** What it removes is a crossing of the network, and loopback carries a cut in a fraction of a millisecond. `--step-delay` delays only frames.
We think that the cost comes from every member reporting in every epoch, and from compressing small outputs, but did not measure that. Only separate machines can show the gain, which should be most of the 39 ms above.

**The input's append does show, and did before.** A reader reports only once it has read the epoch's records back from their shard. With the slow syncs an append takes 6.2 to 6.6 ms.
Where the steps took 46 ms, that was hidden. Where they took 4, the cut took 10 ms instead of about 6.5, so a call lost some 3.5 ms of 21. It will show wherever the steps are quicker than an append.

## Checked

`--parts` in the simulator loses, delays and repeats parts, fails the leader's appends, replaces the leader before and after them, and holds a machine's parts back until it has been evicted. Its functions are not deterministic, so no replay can hide a lost output.
All six bugs that we planted for it failed within 29 seeds. Four more cost only time, so the transcripts `parts_of_a_cut`, `lost_reports` and `failed_appends` look for those.
One older bug, a redo that skips the outputs in a cut, can no longer be found by any seed, since nothing writes those. We removed it. That reader now has only the stored data of earlier builds as its test.

On real processes, twelve workers on four pretended machines sold at 10,000 calls a second while each replica of the log was frozen twice for 1.2 s, and a worker was then killed.
The lead changed six times, and the checker passed. Only the dead worker was evicted, and the longest gap between commits was 514 ms, with a debug build on a busy machine.

Reading the code again showed a deadlock that no test had. An append holds room in the leader's queue until its future is polled, and one late part can complete more cuts than that queue takes. Each cut's append now has its own task.

## What is left

- **The gain on separate machines** has not been measured.
- **Shards for calls that enter at their root's machine.** `Log::append_to_shards` gives several shards a record each in one request and one entry of Raft. It passes the log's conformance suite, and waits in commit 05723836 for its first user, since it adds a stored command.
  The number of shards still cannot grow. It is part of the log's `Identity`, which every request repeats, and `check_replayable` stops at a cut with another number. A cut already takes its `ends` from the labels.
- **Replicating parts as they come.** The leader could append a large part at once as an attachment of its own, and name its offset in the cut. That would hide most of the way to the follower behind the wait for the last machine. It is worth it only if cuts stay near a megabyte, and [a trial](a-cut-through-the-log.md#what-each-change-gains) gained little.
- **Not waiting for the input.** The leader could complete a cut as soon as the input is *queued* ahead of it, since Raft commits in order. A part would name such records by a checksum that the gateway gave with them, and a reader would have to remember them, so as to skip them when they come.
  A lone log would still wait, because its streams have separate files. Attaching the records to the cut instead would be simpler, but would make it much larger.
