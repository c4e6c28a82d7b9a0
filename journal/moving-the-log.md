# Moving a cluster between logs

## The problem

[The replicated log](replicated-log.md) became the default, and what users have stored must open whole. So a cluster has to leave Kafka with its events, and with the cursors that its readers hold. The same need exists in every direction: a lone log should gain replicas, and a team may have to go to Kafka.

A backup and a restore keep the state, but no events and no cursors. And a plain copy of the records does not work, for three reasons:

- Cuts, checkpoints and cursors name records by their offsets. Kafka cannot begin a partition at an offset of our choice.
- A topic has four partitions on Kafka and one in the embedded log. A cursor has an offset and a hash for each.
- A cursor also names the log's identity and the topic's incarnation, which each log makes up for itself.

## The options

Only the last was built. The others were judged by reading.

| option | why not |
|---|---|
| Write the embedded log's files directly, at the old offsets | It goes only towards the embedded log, needs a second writer of each file format, and needs the folders of three machines. |
| Pad Kafka with empty records up to the old offsets | A stream that takes 500 records a second is 43 million offsets further each day. |
| Rewrite the cuts and checkpoints, and translate cursors | The move would have to understand every control record, for ever. A cursor of four partitions has no place in one merged order. |
| **Copy through the `Log` interface, and shift offsets in the client** | A moved log is read through one more layer, and depends on one small topic. |

The new log counts from 0, and a note in its topic `_moves` has the old first offsets, identity and incarnations. `connect` reads the note and wraps the log. Four partitions become four topics of the embedded log. No other code knows of moves, and a log that never moved pays one listing of topics when a node connects.

The same topic makes the move safe to interrupt: *arriving* closes the new log, *left* closes the old one, and *arrived* opens the new one, in that order. The old log closes only after the comparison, so that an operator can give a move up. [An independent check](default-log-check.md) added a seal, and appends that name their offsets.

Our first design started each attempt afresh, by trimming the new log to its end. Then a topic's records begin above 0 there. If an operator later deleted that topic, the first events of its successor would be hidden. Resuming keeps the shift a plain addition, and is quicker too. Its price is that a cluster which has run in between needs another empty log.

Kafka has a retention for each topic, and the embedded log one for all. A move with the defaults would have cut a topic of 30 days to one. So the note keeps the old retention, until the operator sets one on the new log.

The embedded log keeps each epoch's outputs as an attachment of its cut, which Kafka cannot do. A move copies them where it can. Towards Kafka it demands a drained cluster, which needs none of them.

## `up`

Moving an old folder first and starting it afterwards looked simplest, and is wrong. Only the version that crashed can recover a cluster, and its copy in `builds` cannot read a moved log. So `up` runs the cluster on Kafka up to a last checkpoint, and moves it then. If the new version cannot start, Kafka's folders are still there.

## What was deleted

The bundled Kafka let two nodes start without the third, if neither doubted its disk. That took notes of every log's length every 10 ms, a line in memory for every append, and still had a hole ([L10](bugs/L10.md)). Tests and a one-time move do not need it. Now every start needs all three nodes, which is safe by construction. Those notes went, and so did [the watchdog](lookouts.md). The comparison of three disks stays, because it keeps a damaged broker from shortening the others before a move.

## Forwarding

Those who ran on Kafka to get their events there now use `forward`. It shares the webhook's reading, cursor file and gaps, but not its window. That sends one event of an entity at a time, which would limit a hot entity to one event for each round trip. An idempotent producer keeps order by itself, so the forwarder sends whole batches.

## What was checked

Besides the tests, we opened three folders that the old builds' own `up --replicated` had written, each with 16,000 calls and 4,000 events. Two were of cd38d0cb, one stopped and one killed with a broker's folder then deleted. The third was of 3d6868b.
Every repeated ID got its first reply, and every event was there. A cursor of cd38d0cb gave exactly the 2,500 later events, and that of 3d6868b `cursor_expired`, as it does on Kafka. The first start took 65 to 72 s on an overloaded machine.

We have not timed a move of gigabytes, or what the sharing of producers costs a worker with many busy topics on Kafka.
