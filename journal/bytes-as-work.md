# Bytes as work, and an outage of the store that overloaded the log

## The problem

[The runs with 300 GB](full-size.md) overloaded three machines in two ways. An outage of the store did it after 6 s, and the cluster did not recover. And beside rewrites of profiles,
purchases were refused as readily as rewrites, and took seconds. Nobody had tried too many reads.

We reproduced all three on one machine, with the embedded log and a folder. `tc` limited the bandwidth of the log or of the workers, and a preloaded library blocked the folder.
[The figures](../docs/benchmarks/large-state.md#on-one-machine-with-a-slow-network) are in the documentation. **We did not repeat the runs on separate machines**, so these causes fit what we saw there, and are not proven for it.

## The outage

**Two wrong guesses.** A worker's unsaved writes grew by 6 MB a second, so their bound of 200 MiB was far away. Then we saw page faults rise when an outage took a worker over two thirds of its limit, where each freed
block goes back to the kernel. We built a small cache of freed blocks. On a quiet machine there were at most 7,000 faults a second with it and without it, and no call of the sale was refused, so we dropped it.

**Spills filled the log.** [Spilled redo logs](spilled-redo-logs.md) are about three times the bytes of the calls. With 130 MB/s for the log's writes and reads together, calls were refused within two seconds of the first spill.
Kafka on the separate machines had taken 160 MB/s. The run with 18 workers spilled as much and was not overloaded, so that log must have been near the edge.

| option | |
|---|---|
| A lower fixed rate | Not built. It is too much for some log, and too little for a recovery on another. |
| Slow down when a spill's own append is slow | Not built. It cannot see a reader that is behind, and on a noisy log it would hardly spill. |
| Records of 128 KB instead of 512 | Measured together with the next row: a p99 of 72 ms instead of 400. But with one append in flight, a worker would spill about 6 MB/s to Kafka, and each of eight needs 8.5 (by arithmetic). So it may lengthen a recovery, and we have not measured that. |
| **Give way while a gateway reports a call that has waited 100 ms** | Chosen. At 70 ms the p99 was 278, but many healthy clusters have calls that slow. |

Calls can be late for other reasons. So after 2 s of giving way in vain, spills get half a second. The price is that a log without room holds less of the redo logs, and a recovery replays the rest.

**Retries kept it overloaded.** A flow that is refused five times for each call that runs was taken for a flood, and got a small part of each epoch if any other flow was about. Retries make every flow look like that after
a slow spell. The sale then got less than its new calls needed, for ever. [We had met this trap before](floods.md#the-design-that-lost), and the profiles were now the other flow.

| option | |
|---|---|
| Count only IDs that a gateway has not refused before | Not built. A retry may go to any gateway, so three of them would count it three times. |
| Never take a flow with retries for a flood | Not built. Other calls would lose their protection from clients that retry, which ours do. |
| **Leave the flow twice the work that epochs had before** | Chosen. An epoch is then at most twice as long as it was, and a flow that kept up before can catch up. |

"Before" is an average over 1.5 s, which stops at the verdict. A real flood gets its verdict too soon to raise that much, and other calls' p99 beside one stayed at 39 ms. A flow that arrives as a flood,
and then falls to a high but bearable rate while its clients retry, can still be trapped.

## Bytes

The time that large values spent on the network counted as an epoch's wait, and a longer wait makes epochs larger. So they grew to half a second. Three changes to the controller end that.

- **A function's cost includes 40 ns for each byte** beyond 2 KB of a run. A profile then weighs about as much as 300 purchases in the fair queue. Smaller calls are not affected.
- **An epoch's wait beyond the usual counts as work**, as far as its bytes can explain that. A fixed time for each byte would have suited only one network.
- **A gateway's credit for appends counts bytes.** With only the first two, 6,000 rewrites a second still filled the log ahead of the purchases, and half of those were refused.
  At first one credit let large calls' debts hold back small ones, so large calls now leave half of it.

A bulk load of 6.4 GB took 13 s, against 16 before.

## Reads

Workers already bound their time for reads, so beside 300,000 reads of profiles a second the sale had a p99 of 45 ms and no refusal. But 4,000,000 small reads a second saturated the gateways' CPUs. A batch counted as calls until it was parsed,
so the backlog was full, and calls were refused. A gateway now searches a batch for `"read"` first. It counts those lines as reads, and refuses a batch of nothing else unparsed once 200,000 reads are waiting.
Single reads had not counted towards that limit at all, and now do.

## What it leaves

- **The controller is longer again**: 1,136 lines where it had 1,080. We removed nothing. Each rule that we looked at is there for a seed or a run that failed without it.
- Beside too many rewrites, about 0.1% of purchases are still refused. The rewrites' clients wait for as long as they keep retrying.
- A batch that mixes reads with calls must still be parsed. We did not measure the latency of the reads themselves in overload, or a flood of single reads.
- A network under about 100 MB/s is slower than the price of a byte, so its epochs can still grow.
- Nothing charges a flow for the time in which late checkpoints stop all input.
