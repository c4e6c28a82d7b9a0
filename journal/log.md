# The log: Kafka, and an embedded one

Every call is appended before it runs and every cut before anyone is answered, so two appends lie on
the path of each reply, and the log's tail is ours.

## Why Kafka

Measured before any of this code existed, on a quiet 32-core machine: three replicas on one disk,
250,000 requests a second in 2 ms batches, fsync before the acknowledgement, single runs.

| | Kafka 4.4 | NATS JetStream 2.15 |
|---|---|---|
| ack p50 / p99, 8 shards | 9.5 / 15 ms | 4.5 / 112 ms |
| 32 shards | 24 / 59 ms | 8.7 / 582 ms |
| leader killed or frozen | 2.0–3.5 s | 5.4–7.6 s |

NATS has the better median and Kafka the better tail. Kafka's transactions (58 / 113 ms) and the
`rskafka` client (37 / 61 ms) both lost to a plain idempotent librdkafka producer.

**All figures below come from the same machine under a load average of 60 to 140 from other work.**
They show stalls of hundreds of milliseconds and CPU use. They cannot show latency.

## librdkafka stored records twice

With two of three nodes dead for 7 s, the fault test found 5,424 records in a shard, of which 3,501
were distinct. We had trusted "idempotent producer". Our reading: when one record times out,
librdkafka starts a new producer epoch and sends the rest again under new sequence numbers, and a
leader that had stored them without acknowledging them stores them again. Now librdkafka times
nothing out. When an append is 5 s overdue, we drop the whole producer and fail all its appends. The
same test finds no duplicates.

## Half a second hiding in a timer

| | before | after |
|---|---|---|
| a producer's first append | 550 ms | 7–52 ms |
| a new reader's first record, worst of 21, connected to every broker | 510 ms in 3 runs of 4 | 15–38 ms in 8 runs |

A new client's producer ID, and sometimes its leader, wait for a 500 ms timer. Asking for metadata
twice at the start gets round it. A new reader's median is 5 to 9 ms, also with a broker frozen.

## Failover

The longest wait of any append, when the node that is also the active controller fails:

| | runs | |
|---|---|---|
| frozen, clients connect on demand | 6 | 1.8–3.9 s |
| frozen, clients stay connected to every broker (chosen) | 6 | 1.6–3.0 s |
| killed | 5 | 2.5–3.0 s |

A trace of one kill: 1.2 s to elect a controller, 1.0 s until it fences the broker, and up to 0.5 s
until a client next asks for metadata. Shorter timers would risk failovers on a machine that is
merely busy. With four test clusters running at once, pauses were 1.4 to 4.5 s. A kill is now
[noticed without a timer](lookouts.md).

## Load

`crates/log/examples/latency.rs` then sent 25 MB/s of input, and 300 control records a second to 12
readers. On 8 shards, append to read was 21 / 48 ms (p50 / p99) at best, and 150 / 354 ms for the
same command a minute later. So this has to be repeated on a quiet machine. Two things did repeat:

- Kafka's CPU follows the number of producer connections in use, not the bytes: mostly 2.3 to 3.4
  cores on 8 shards, 1.6 to 2.1 on 4, and 1.4 to 1.6 on 2. Each request is an fsync on three nodes.
- A broker serves a connection's requests one at a time, so we keep one in flight and let records
  gather behind it. With five in flight, the control stream's median was 32 and 34 ms; with one, 25
  in the only undisturbed run. That is weak evidence, and the argument decided.

The three JVMs use a quarter to a half of a core when idle, and an idle client under 1%. ZGC was
chosen for its pauses and has not been compared with G1.

## The embedded log: torn or damaged?

A bad last record is either a write that a crash interrupted, which must be cut, or an acknowledged
record that the disk damaged, which must not be. Checksums cannot tell them apart. A commit marker
with its own fsync could, at twice the latency. Instead, the segment's header gets the confirmed end
after each sync and before the acknowledgement, and becomes durable with the next sync. After a kill
it is exact. After a power cut it may be one group behind, so only damage to that last group, on top
of the power cut, passes for a torn write. The tests flip and cut every byte; none cuts the power.

An independent check then copied one stream's files over another's. They were valid, so the log
believed them: a topic silently lost its events, or the cluster hung. The first frame of each file now
has its checksum combined with that of the file's name, such as `shard-0/extent`. The stream's name
alone would not do: an older segment in the place of the next one passed for a torn write. A name in
the header could say whose file it is, but would give headers different sizes. A file of the same name
from another log is still believed.

Under the same load and noise, append to read was 2.3 / 20 ms, and a new reader took 0.3 ms.
