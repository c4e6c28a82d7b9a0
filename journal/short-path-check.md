# An independent check of the shorter commit path

Held replies, [marks](marks.md), [the parts of a cut](parts-of-a-cut.md) and [reused segments](reused-segments.md) were read and then tested on real processes, by someone who wrote none of them.
**No run lost data or gave a wrong answer.** One run missed a time limit.

The builds were 5afa3085 and, where a row says *later*, 2f9d6a5f, which also sends replies by way of hubs. The machine had 32 cores and a load average of 50 to 650, so no time here is a measurement.

## The recorded runs

| first run, with a new seed | result |
|---|---|
| Every feature in Python, seed 110101 | Held: 200,002 calls and 49,860 reads agree with a serial run. |
| [`machines`, `expiry`, `backup`, `storm`](promise-check.md), seed 110102 | Held: 2.8 million requests and 180 faults. |
| `front`, the same seed | **Failed.** Evicted workers were not all back after 150 s. The run ended there, so it was not replayed on the model. |

During that wait the load average was above 600. Appends to the log timed out for many seconds, and workers were evicted again for their store and their log. Another cluster on the same disk stalled in the same minutes.
So we blame the machine, but have not proved that. The same seed then held on the later build, at a load average of 150.

## The cases from reading

The load had transfers, and purchases on three hot floors. Two calls in five had an earlier ID, often one still in flight, and most of those went to another root. Every reply and read was replayed on a serial model.

| case | result |
|---|---|
| 31 kills and freezes of the log's leader, of machines and of both. Then a purge, a backup and a restore. | 162,137 replies right, 34,323 of them `id_reused`. |
| The same with batches of 6 MB that do not compress, 2.6 GB in all (*later*) | 159,460 replies right. |
| Folders of b852ea0f, lone and replicated, drained and killed under load. Old IDs are sent again, before and after another kill. | All four right. The killed ones need `--accept-replay-through`, as for any other version. |
| The runs that up to 18,500 repeats cause, after a kill of all nodes, a lost worker, its return, a purge and a restore | None, also with IDs of b852ea0f. Only that cluster took the step for the IDs. |
| The same after a load from mirrors, and after running workers had saved a lost store again (*later*) | None. IDs whose replies were lost got `retry`. |
| 300,000 IDs expire, and a purge follows (*later*) | The store goes from 18 MB to 0.15 MB, so their marks go too. |
| A reused ID's call crashes or hangs, also in the batch of the ID's first call | It gets `id_reused`, and the first call keeps its own reply. |
| Ten sets of cut links between a gateway, hubs, spokes and the log (*later*) | All replies right. A gateway without the log still answers reads. |
| Power cuts and kills of one or all replicas just after a segment was reused, and a follower 500 MB behind | Nothing lost, in about 90 reuses. |
| Five purges of a word that reused segments had: under load, quiet, and with a follower frozen or dead | No file had it afterwards. The purge waits for that follower. |
| The log's disks lose 8 MiB at once while they are short and the store is away (*later*) | Calls commit 6 to 7 s after the store is back, lone and replicated. |

## What costs only time

- **A reused ID can cost a worker.** At b852ea0f its call never ran. Now it can crash or stall one, as a call with a new ID can. It leaves no mark, so one that hung ran again a few epochs later.
- **A gateway that reaches one worker of six** needed 11 s at b852ea0f, and 15 s now, until all its calls were answered again. Each link tried relays at random, and waited for a timeout each time. It now prefers a worker that the gateway reaches.
  That wait should grow with the cluster. Links that are up could be tried first.

## Two changed tests

Commit d56913b6 changed both. `serializable.rs` checks the same seeds on eight threads, and is as strict as before.
`full_log.rs` has the same assertions, limits and final 13 MiB, but now takes the space in steps of 4 MiB. That is closer to the idle cuts for which it stands. It no longer covers a sudden loss of space, which only the last case above tried.

## Not tried

TLS, traced calls, several tokens that compete for the memory of held replies, and handovers between teams. An upgrade's planned view during a change of leader. A cut that is too large for a record.
A write that is torn within a reused segment: these power cuts lost whole writes, and no renames. Failed syncs while a spare is taken. `move-log`. Python folders of b852ea0f.
