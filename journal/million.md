# Towards 1,000,000 calls a second

## The problem

On virtual machines, latency [follows the number of owners' machines](messages.md#the-results), so each machine must do more. At 1,000,000 calls a second, nine of them answered about 760,000.
Epochs took 140 ms, and their parts of the cut left 60 ms after that. The log's leader sent 216 MB/s, and each of three gateways 167 to 213. That is about all that such a machine's link carries.

The aims are 17 µs of the workers' CPU time for a call of the sale, and 1,000,000 purchases a second on 32 cores. **Both are still missed.** This entry has the counts, four changes, and what remains.

## The bytes of a call

These are from the packets of the sale at 250,000 a second, with four owners' machines. Connections that were opened ahead do not show their kind, so reads of input and of cuts are known only together.

| way | bytes a call | sent by |
|---|--:|---|
| the request | 121 | the client |
| the preview, not compressed | 77 | a gateway |
| the input record, compressed | 18 | a gateway |
| the steps' frames between machines, not compressed | 213 | hubs |
| the output, compressed, with its part of the cut | 67 | hubs |
| feeds to two teammates | 133 | owners |
| the reply to the gateway | 50 | hubs |
| the reply to the client | 130 | a gateway |
| checkpoints | 168 | all workers |
| **two followers' copies of input and output** | **169** | the leader |
| **input and cuts to their readers** | **60**, of which cuts are 26 to 42 | the leader |

Larger outputs and records compress better, and cuts are rarer then. So we expected about 180 bytes a call from the leader at 1,000,000 a second, and 225 from the gateways. They sent 284 and 740. The changes below follow those two gaps.

### Outputs went back to the readers of input

A cut's attachment has 4 MiB, which at 62 bytes a call is 68,000 calls. Those epochs had about 106,000. So every output went into a shard [in pieces](recorded-outputs.md), and the leader sent each piece to that shard's one or two readers, who skipped it.
That is 62 to 124 bytes a call, and the input of the next epoch waited behind it.

We had read the 60 ms as a wait for input. A part also waits for its pieces' append, and two copies of 6.6 MB take the leader 60 ms. This is arithmetic: that run's packets were not noted.

| option | |
|---|---|
| A larger attachment | Not built. A cut is one record, whose limit bounds the memory of every replica and reader. It would only move the edge. |
| A stream of their own for pieces | Not built. The streams are in the log's identity, its folders, moves and backups. |
| Pieces with attachments, as cuts have | Not built. It changes what is stored, and every reader that copies a shard would have to ask for them. |
| **The leader empties each piece for a reader that asks for input** | Chosen. An empty piece is a valid one, so workers and stored bytes are as they were. A damaged piece passes whole, and is reported as before. |

### Refusals were most of what gateways sent

A refusal is a line of about 175 bytes, and a reply has 130. With retries, the clients sent about 3,000,000 calls a second, so refusals were about 390 of the gateways' 560 MB/s. Appends and previews shared those links.

The throttle let a few calls of every batch pass, so every batch needed a line for each call. Now a batch's calls of one flow pass or are refused together, and a batch that is all refused gets one 503, which the API has always allowed.
A batch that passes may borrow 16 ms of the flow's rate, so the rate is the same, and a slow entity gets no burst.

The benchmark took any 503 for a failed gateway. It now reads the code, as it did in lines. Its pauses between attempts are unchanged, so **clients still send as many retries,** and gateways still parse them.

## The CPU time of a call

`engine-bench count sale` gives 30,896 instructions in a release build, and 315 bytes of messages between eight engines. [Slow functions](slow-functions.md) added 378 of those instructions, or 1.2%: commit 1109d441 against its parent, three runs each.
The profile is as flat as [before](instructions.md), so we changed nothing in the engine.

A quiet machine of 32 cores (AMD EPYC) ran commit f7712f0e with one replica of the log. These are 3 s from each thread's clock, early in one run each.

| µs for each call that was offered | `sale`, 250,000 a second, 12 workers | `all-buy`, 700,000, 16 workers |
|---|--:|--:|
| the engine's thread | 27.3 | 17.0 |
| the main thread | 4.9 | 0.9 |
| the heap's reserve | 3.3 | 4.7 |
| **the workers** | **36.1** | **22.8** |
| gateways | 4.7 | 2.9 |
| the log | 4.3 | 1.2 |
| the whole machine, with the load | 48.3 | 30.4 |

The second run refused 15% of its calls at first. Neither stretch had a checkpoint in it.

| share of the engine's thread | `sale` | `all-buy` |
|---|--:|--:|
| the engine's steps | 43% | 69% |
| system calls | up to 44% | |
| standbys | 8% | 14% |
| compressing the output | 5% | 5% |
| encoding, decoding and merging the steps' summaries | 8% | |
| decoding cuts | 3% | |
| asking whether a stored partition is unfed | 3% | |

**Much of the 34 µs is spent because there is time.** An idle cluster begins the next epoch at once, here 280 a second, and each has a fixed cost. So that figure can be halved by pacing epochs, at the price of latency, and no machine would carry more.
The figure that bounds a machine is the second column's. A million a second need 32 µs or less for everything, with no waiting, and each step waits for its slowest worker.

Two things were plain waste. The worker searched for every partition that it stores each time that it woke. And the heap's thread populated its whole reserve ten times a second, which is cheap only where the kernel has huge pages to give.

## What each change gains

That machine ran release builds of f7712f0e and of all four changes, in three turns. Commit ce73e74d has the loads in `peak/compare.sh`, and each row measures what only its own change touches. Every check passed.

| change | load | figure | before | after |
|---|---|---|--:|--:|
| empty pieces | 500,000 a second, three replicas, steps delayed by 40 ms | the leader to workers, MB/s | 51, 55, 58 | **14, 14, 14** |
| | | the leader to all, MB/s | 127, 137, 143 | **100, 94, 95** |
| one line for a batch | 700,000 a second on six workers | gateways to clients, MB/s | 648, 643, 621 | **66, 81, 81** |
| | | clients to gateways, MB/s | 465, 461, 446 | 454, 399, 401 |
| | | thousands of commits a second, in seconds 2 to 5 | 296, 277, 293 | 273, 308, 313 |
| populating only what is missing | the sale at 250,000, without huge pages | the heap's thread, µs a call | 4.0, 4.3, 4.1 | **0.5, 0.5, 0.6** |
| | with them | | 2.5, 0.2, 0.3 | 0.2, 0.2, 0.2 |
| no search for unfed partitions | the same | the engine's thread, µs a call | 26.1, 26.2, 26.7 | 26.9, 26.1, 26.4 |
| all | the same | the workers, µs a call | 34.2, 32.0, 32.6 | 32.8, 31.9, 32.3 |
| | | p50, ms | 8.8, 9.3, 9.5 | 9.9, 9.8, 10.1 |

- **The bytes fell as counted.** Loopback has no limit on them, so these runs answered no more calls. Only separate machines can show that.
- **With huge pages, the workers' CPU time did not change.** The search for unfed partitions is gone, but its 3% does not show.
- **The sale's p50 was 0.6 ms higher in all three turns,** and about 1 ms lower without huge pages. The new build always ran second. We have no explanation, and it needs more turns.
- **The heap's thread misled us.** With huge pages it is dear only in a machine's first turn, probably while its host first provides the memory. The profile above was such a turn, so its workers' figures are 3 to 4 µs too high.

## What did not help

We took real outputs of the sale from a log, with 194 bytes a call before compression and 65 after.

| | bytes | speed |
|---|--:|--:|
| zstd's level 1, as now | | 424 MB/s |
| level 3 | −1.3% | 296 |
| level 5 | −3.3% | 121 |
| level −1 | +10% | 526 |
| shorter matches | −0.9% | 371 |
| fingerprints and marks apart from the rest | −9% | not timed |
| a column each for IDs, answers, keys and patches too | −13% | not timed |

A fingerprint and a mark are 21 random bytes, and both are stored. So columns would need a new stored format and a parse of each output for an eighth, and we did not build them.

Two more looked large, and are not at this rate:

- **Sending a reader only the offset of a record that it has as a preview** saves 18 bytes a call at best. Previews have 1 MiB of room in all, and such an epoch takes 8 MB, so most records would still have to be sent.
- **Compressing previews** would save a gateway 59 of its 225 bytes. Without the refusals its link is a third full.

## What has been tested

- The unit tests of `gateway` and `cluster`, the workers' transcripts, the gateway's HTTP tests, the log's tests of cuts, conformance and moves, and the simulator's 40 quick tests, with its seeds of pieces. Its readers of input now get empty pieces too.
- New tests cover whole batches at the same rate, the bound on a batch's loan, the one line over HTTP, pieces from a lone log and from replicas, damaged pieces, and missing pages of the reserve. We saw those of the one line and of the log's readers fail without their changes.
- **Not run:** the simulator's slow tests, planted bugs, the log's fault tests, and every test with a real cluster, among them those of overload, of stored data and of the Python and TypeScript clients. No real recovery has read pieces since.

The log has one new request. It is recorded under protocol 10, which must be raised if a release has that.

## What remains, in order

1. **Run 1,000,000 a second on separate machines again.** None of this has run there.
2. **The followers' copies** are now four fifths of what the leader sends, about 160 MB/s at that rate. They leave in a burst after each epoch. Workers [now send them](outputs-to-followers.md) instead.
3. **Cuts to spokes,** 11 to 18% of the leader's bytes at 250,000 a second. A slow reader could report its worker's offset every 50 ms, and get only a cut that it has not reported after 100 ms, or any other record at once.
   That doubles these readers' packets, which [cost more than bytes](messages.md), so it needs a switch on separate machines.
4. **Retries.** The Rust and TypeScript clients first pause for 10 ms even after `overloaded`, and TypeScript's mixes retries with new calls. A batch with one line of another flow still gets a line for each refusal.
5. **The engine's steps** take about 12 µs a call in a busy worker, and 5 to 6 in `engine-bench time`. That gap is larger than any function's share. Cache misses and shared cores are the suspects.
6. **Standbys** apply 20 ms of writes for each partition at a time, and wait for memory. In a team each write is applied twice more.
7. **Summaries** are encoded for each frame, and cuts are decoded by every spoke.
