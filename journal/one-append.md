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
| The same record, but each worker sends its part straight to the log's server, which appends the cut once the parts that it names are there. | Built for a healthy cluster only, on the branch `experiment/staged-outputs`. |

We began with the receipts, and dropped them when we counted hops. One record for each machine needs a hop to the hub. The reports that the cut needs anyway take that hop and one more, and can carry the bytes.
Then there is one record, so nothing is ever half there, and the rules of the control log do not change at all.

## What an attachment needed

- **Readers that start far back.** A server that strips each record as it reads it would go through up to a minute of outputs for every node that starts. So it keeps the bare records in memory, as every worker does.
- **A limit.** All outputs pass through worker 0, and a record has 8 MiB. Half of that is for attachments, where the sale on 96 workers needs about 0.7 MB. An output beyond its worker's share goes to a shard as before,
  so an epoch pays one more append and no call is refused. With equal shares, one worker that wrote six times the mean would have sent every epoch that way. So half of the room follows the last outputs' sizes.
- **Rarer repeats.** Reports were repeated every 50 ms until their cut was accepted. With an append of that length, worker 0 would have got most outputs twice. Those with attachments now wait until no cut has come for 200 ms.

A failed append of a cut was repeated after 50 ms, which every change of the log's leader paid. The first repeat now goes at once. We did not time that by itself.

## Checked

The simulator's log takes attachments in three runs of five, and in one of those only the smaller outputs fit. Of five planted bugs, four failed within five seeds.
The fifth never repeats a lost report, and no seed showed it, since that costs only time. A transcript shows it instead.

## What is left

- Kafka cannot hold back part of a record, so a call under load still waits for three appends there.
- The control log is trimmed one checkpoint later than the shards, so outputs stay on the log's disks that much longer.
- The cut still waits for the epoch's input to be in its shard. That append overlaps with the epoch, so it shows only where a sync takes longer than an epoch.
