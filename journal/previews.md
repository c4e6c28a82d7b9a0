# Previews: running an epoch while its input is being appended

## The problem

A call waited for its input's append, then for an epoch, and then for the cut's append. With three or four steps an
epoch, the appends were a third to a half of its time. We had [rejected an overlap](appends.md) on one machine.

## The options

| | |
|---|---|
| The gateway hands its record to the reader with the append's acknowledgement | Not built. A reader has the record about 1 ms after the acknowledgement, which one more hop would cost too. |
| The reader appends, as its shard's only writer, and predicts the offsets | Not built. A failed append or an evicted writer would make a prediction wrong, and need a rollback. |
| A late record travels in the cut | Rejected at first: when Kafka stalls all records are late, and every reader of the control log would fetch them. [Built later](#late-records-go-into-the-cut). |
| **The gateway appends, and sends a preview. The cut lists where the records landed** | Chosen. |

A reader gives previews to the next epoch. It recognises each record in its shard by its bytes, and reports the offsets
to worker 0, who holds the cut until then. So no reply comes before its input is durable, and no guess can be wrong.

Gateways share shards, so an epoch may take a record ahead of an older one. A cut therefore lists its records. Its `ends`
stop at the first record that has not run, and a new view may run a few records again, which is safe because an ID runs once.

If a record is not in the log 100 ms after an epoch took it, it goes into the cut. A gateway sends no previews
while any of its appends has stalled or lately failed, and a reader takes none while it is behind.

## What it gave

On [96 workers](control-readers.md), with previews on in a random half of the seconds of one run. The change in committed
calls' latency, in ms, with its standard error:

| load | an append | p50 | p99 of a second |
|---|--:|--:|--:|
| 250,000 a second, six steps | 7.8 | −5.9 ± 1.6 of 53 | −6 ± 4 of 88 |
| 250,000, four steps | 8.1 | −7.7 ± 1.3 of 47 | −16 ± 4 of 72 |
| the same, on disks that sync in 2 ms, not 0.7 | 11.6 | −12.0 ± 4.5 of 64 | −12 ± 7 of 95 |
| 200 a second, three steps | 7.4 | −7.4 ± 1.0 of 28 | −10 ± 4 of 48 |

One early run, in which other variants had the hosts withhold much of the processors, gave +6 ± 5 and +20 ± 7. So the
slowest append can cost more than the overlap gains.

On one eight-core VM with four workers and the embedded log, the median of three runs of 4 s, as p50 / p99:

| | cb628a7 | without previews | with them |
|---|--:|--:|--:|
| `sale`, 200 a second | 5.0 / 10 | 5.1 / 10 | 4.5 / 9 |
| `sale`, 100,000 | 6.3 / 17 | 6.0 / 27 | 5.6 / 16 |
| `transfer`, 100,000 | 8.6 / 36 | 9.5 / 30 | 6.3 / 19 |
| `sale`, 250,000, which overloads that VM | 323 / 810 | 211 / 645 | 239 / 452 |

The last row's runs differ by a factor of up to twelve, and show nothing.

## What it costs

- Each record crosses the network once more.
- A slow append, or a gateway that dies between a preview and its append, delays every reply by up to 100 ms.

In one minute at 100,000 calls a second we killed a hub, cut a gateway off from Kafka, froze a shard's reader, and cut
the power of a gateway, of worker 0's machine and of a broker. Every reply checked, and the longest gap was 1.2 s. Cutting off
the gateway left no quarter-second without commits.

The simulator's gateways send previews, and sometimes die before the append. It finds five planted bugs for previews. A sixth, in which
worker 0 takes a report from an earlier view, was not found in 900 seeds, so no test covers that check.

## Late records go into the cut

At first the reader appended a late record to its shard again. So one stalled shard held the replies of every later epoch until it had a new
leader, where gateways used to route around it. In a failover the reader's append and the cut's also came one after the other.

| | |
|---|---|
| Append it to another shard | Not built. A call's place in the order comes from its shard, so a replay would have to move records between readers. And that shard may stall too. |
| End the view | Not built. It adds a recovery to every Kafka failover. |
| **The reader reports the record's bytes, and the cut holds them** | Built, in place of the reader's append and its backoff. |

Our reason for rejecting this had been wrong. A gateway has one append in flight for each shard, and stops previewing when one stalls. So
only a few records are ever late. If one lands in its shard after all, it runs as a repeat. A cut that grew past 8 MiB would end its view, as any other does.

Replies now need only the control log. After a killed broker's fence, commits resumed in 50 to 150 ms, in three traced trials, where that
had been over half of a pause of 1.2 s. We did not try a Kafka of more than three brokers, where the gain should be largest.
The simulator finds two planted bugs for it.
