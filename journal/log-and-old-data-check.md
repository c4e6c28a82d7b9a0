# A check of the log's copies, of old data, and of ten fixes

This is an independent check of [outputs to the followers](outputs-to-followers.md), [the elections](elections.md), the data of commit b852ea0f, and fixes that nobody else had tried.
It found no lost data and no wrong answer. [H105](bugs/H105.md) is only partly fixed. The machine had 32 cores and a load average of 50 to 220, so no time here means much.

## The log under faults

Three replicas, each on an ext4 image of its own, served three workers under `larkspur bench`, which checks every reply. A power cut shut the image down without a flush, and removed the replica's note in `/dev/shm`.
A reader followed all three journals, and compared the checksums of entries with one index and term. These are the first runs.

| build | load | faults | requests checked | entries compared | that differ |
|---|---|--:|--:|--:|--:|
| cd0cab2c | profiles of 250 kB in bursts, no standbys | 13 | 13,377 | 12,243, or 3.9 GB | 0 |
| cd0cab2c | an overload with profiles of 16 kB | 7 | 221,601 | 17,327, or 4.3 GB | 0 |
| 60f9eb31 | profiles of 250 kB in bursts | 7 | 4,366 | 5,535, or 1.2 GB | 0 |
| 60f9eb31 | holds, with timers and events | 6 | 76,198 | 24,341, or 16 MB | 0 |

- The links from workers to followers were cut, reset, lossy or flapping, also with only one follower left, and just before the leader died.
- The leader, followers and workers were frozen. The lead was handed over 44 times, on SIGTERM and for lateness.
- One, two or all replicas lost power, or one came back empty or old. All workers lost their folders at those moments, and recovered from the outputs and pieces that the other replicas had.

Followers missed a copy 57 times, and got the bytes from the leader. No process ended by itself.
On 60f9eb31, [the outside check](promise-check.md) held in `disks` and `chaos-replicated`, with seed 1: 791,300 requests and 198 faults, and a longest wait of 20 s.

`the_lead_leaves_a_replica_that_is_late` only waits for round trips before it begins, and asserts the same. `transfers_that_do_not_help…` still fixes every tenure, but the first two are now under 1 s and 4 s instead of 5 s each, as the new rule intends.

## The data of b852ea0f

That build ran three checked loads, an import and a backup. It was drained or killed in their midst, on a lone log and on a replicated one, and 60f9eb31 took over as the guide says.
After a kill, the new nodes ran first and took a call in the background class, and the old build still recovered.
All four cases kept every reply, event and exported row. A longer file ran only the import's new rows, also in a restored backup.

Afterwards b852ea0f refused the replicated log and changed no byte. It serves a lone log, of which it changed only `starts`, but its workers and coordinator refuse the records. The new build then opened both whole.

## The fixes

| fix | on real processes | its test |
|---|---|---|
| K7 | The removed script holds. Expired events and a restore cause no false report, and publishing goes on after `accept-loss`. | **Narrower.** No test runs the worker's answer to the refusal. |
| W150 | The removed script holds, twice. | **Narrower.** No test sees whether `up` gives its nodes the number. |
| H105 | The removed script holds, but other calls wait for the timer. | **Narrower.** No test takes the log's room to the engine. |
| W114 | With the epoch that the refusal names, no position is used again. | New. The script for what is left stays. |
| W131 | A marked chain ran once across a crash, and a purge names the end of a chain. | As strict. The removed unit test pinned the rule that was replaced. |
| L47, B64 | 750 changes between short and long notes agree with a model, across crashes and a rebuild. | As strict for new notes. **None has an earlier release's long note,** which we checked only by reading. |
| H108 | Old pages and new ones work together, as above. | Stricter. |
| H111 | Not run. | It fails without the fix. But no Raft runs in it, and its disk is not full. |
| L45, the fast clock | Not run. | The expected failure now passes unchanged, and the clock's test has one more case. |
