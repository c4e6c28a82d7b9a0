# One append for a commit

## The problem

Since [every epoch's outputs are recorded](recorded-outputs.md), each worker appended its output to a shard, and worker 0 appended the cut once it had heard of all of them.
That put a whole append into every call under load: 5 ms on one machine, 13 with a slow disk, and [36 to 43 ms on separate machines](separate-machines.md), where the cut waited for the slowest of 96.
A healthy cluster was slower than cd38d0cb. The guarantee had to stay: nothing is shown before its input, its outputs and its cut are durable.

## The options

| | |
|---|---|
| Append the cut at once, and each machine's outputs with a receipt in the control log. An epoch counts once all its receipts precede the next view. | Not built. Every reader of the control log would need a new rule, and a cut could be pending across a checkpoint's cut, where readers start. Each of 12 receipts would be relayed to each of 96 workers. A lone log keeps each stream in its own file, so it would still sync twice in a row. |
| Append the cut beside the outputs, and have a new view seal the shards to learn which cuts are whole. | Not built. It is the only one that would help Kafka. But each failover would wait for an append to every shard and a scan of it, and a stalled shard would stall the recovery. |
| Put the outputs in the cut. | That is what light load does. At 250,000 calls a second each hub, gateway and coordinator would read 17 MB/s or more, and every worker would keep it until the next checkpoint. |
| **Attach the outputs to the cut's record, and let the log hold them back from ordinary readers.** | Built and chosen. |
| The same record, but each worker sends its part straight to the log's server, which appends the cut once the parts that it names are there. | Built for a healthy cluster only, in commit 65176836. |

We began with the receipts, and dropped them when we counted hops. One record for each machine needs a hop to the hub. The reports that the cut needs anyway take that hop and one more, and can carry the bytes.
Then there is one record, so nothing is ever half there, and the rules of the control log do not change at all.

## What an attachment needed

- **Readers that start far back.** A server that strips each record as it reads it would go through up to a minute of outputs for every node that starts. So it keeps the bare records in memory, as every worker does.
- **A limit.** All outputs pass through worker 0, and a record has 8 MiB. Half of that is for attachments, where the sale on 96 workers needs about 0.7 MB. An output beyond its worker's share goes to a shard as before,
  so an epoch pays one more append and no call is refused. With equal shares, one worker that wrote six times the mean would have sent every epoch that way. So half of the room follows the last outputs' sizes.
- **Rarer repeats.** Reports were repeated every 50 ms until their cut was accepted. With an append of that length, worker 0 would have got most outputs twice. Those with attachments now wait until no cut has come for 200 ms.

A failed append of a cut was repeated after 50 ms, which every change of the log's leader paid. The first repeat now goes at once. We did not time that by itself.

## Measured

[Separate machines](commit-path.md) later gave the figures for full load. Our comparison on a quiet machine shared one build folder, and so timed the old program twice.
What we have is from a machine with a load average of 230 to 400, where the old program was a release build and the new ones were debug builds.
`commit-path.sh`, on the experiment's branch, ran the sale at 40,000 calls a second on six workers and three replicas of the log, with 3 ms added to each sync. They took turns, and every run passed the checker.

| ms, three runs | 3cc8956e | attached | sent to the server |
|---|---|---|---|
| with `--step-delay 5ms`: `cut_append` | 57, 41, 48 | 35, 27, 38 | 29, 21, 32 |
| `cut_read` | 3, 1, 2 | 31, 12, 40 | 18, 6, 22 |
| the steps | 89, 59, 72 | 160, 103, 181 | 116, 71, 143 |
| p99 | 545, 275, 323 | 3,250, 1,082, 2,488 | 864, 297, 1,873 |
| without the delay, and with a worker killed: `cut_append` | 39, 36, 55 | 35, 27, 22 | |
| longest gap between commits | 136, 157, 203 | 211, 184, 140 | |

So `cut_append` fell in every pair, but calls as a whole were slower in all but one. We think that the debug builds were short of CPU, which also makes a worker read its cuts late, but these runs cannot show it.
At 10,000 calls a second with 15 ms syncs, the three had a p50 of 81, 66, 65; 73, 62, 72; and 72, 62, 75. Most outputs probably fit in their cuts there.

Sending the parts to the server was 5 to 6 ms quicker in `cut_append` in each round, though it refused calls in two. We did not choose it yet, because a new leader has none of the parts, and every writer would have to send them again.
Passing 0.7 MB in and out of worker 0 should take about 1 ms at 10 Gbit/s. Only separate machines can settle that.

## Checked

3,000 new seeds passed, and so did real clusters on the lone log, the replicated one and Kafka while workers were killed.

The simulator's log takes attachments in three runs of five, and in one of those only the smaller outputs fit. Of five planted bugs, four failed within five seeds.
The fifth never repeats a lost report, and no seed showed it, since that costs only time. A transcript shows it instead.

## What is left

[A later entry](parts-of-a-cut.md) sends the parts to the server after all.

- Kafka cannot hold back part of a record, so a call under load still waits for three appends there.
- The control log is trimmed one checkpoint later than the shards, so outputs stay on the log's disks that much longer.
- The cut still waits for the epoch's input to be in its shard. That append overlaps with the epoch, so it shows only where a sync takes longer than an epoch.
