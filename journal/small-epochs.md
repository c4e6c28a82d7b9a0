# What an epoch costs when it has few calls

## The problem

We had [counted instructions](instructions.md) only with 300 calls for each engine and epoch. A real worker has [about 80](where-the-cpu-goes.md), and one of 96 far fewer.
With 300 calls on 96 engines a call of `sale` took 73,000 instructions, and not 30,000. In each step an engine made, searched and dropped a message batch for every worker, and nearly all were empty.

    cargo run --release -p engine-bench -- count sale --workers 96 --calls 300 --epochs 20

## The changes

Each row adds to the one above it, and its own gain is in brackets. The columns count 10, 40 and 20 epochs. No message and no stored byte has changed.

| instructions a call | 8 engines, 2,500 calls | 12, 300 | 96, 300 |
|---|--:|--:|--:|
| before | 29,927 | 35,814 | 73,249 |
| A step lists only the batches that have messages. All messages go into one buffer, which is then sorted by receiver | 30,755 (+2.8%) | 35,726 (−0.2%) | 53,325 (−27%) |
| A run's small buffers outlast the epoch. The tables of failures, seen requests and replies begin with room | 30,601 (−0.5%) | 35,442 (−0.8%) | 52,095 (−2.3%) |
| **In place of that one buffer, the engine keeps one for each receiver.** A step copies its short batches into one allocation | 29,780 (−2.7%) | 34,618 (−2.3%) | 48,728 (−6.5%) |
| An empty serial lane is not divided among all workers, and the running epoch is not moved in each step | 29,774 (0) | 34,552 (−0.2%) | 47,448 (−2.6%) |
| Before-images, patches and replies are appended without the general encoder. Fewer moves and searches of fields | 29,510 (−0.9%) | 34,290 (−0.8%) | 47,204 (−0.5%) |
| A hot entity's visits are sampled by their number | 29,505 (0) | 34,270 (−0.1%) | 47,090 (−0.2%) |
| in all | **−1.4%** | **−4.3%** | **−36%** |

The one sorted buffer lost. It grows and is copied in each step of a large epoch, and its four lists are allocated in each step of a small one.
It is in the commit "Make only the message batches that have messages, in one allocation".

The counts flatter us in two ways. They include the benchmark's own exchange, which cloned the empty batches too and took about 5,000 of the 73,249. And the benchmark uses plain mimalloc,
while a worker [keeps freed blocks](where-the-cpu-goes.md#cache-misses).

## On real workers

Twelve workers ran `larkspur bench sale --rate 250k --duration 14s --fans 300k` on a quiet machine with 32 cores (AMD EPYC), on the lone embedded log, in turns. Every check passed.

| | before | after |
|---|---|---|
| the workers' µs a call, over 10 s | 34.7, 34.2, 34.6 | 34.5, 34.3, 33.9 |
| p99, ms | 49.2, 20.6, 19.8 | 20.6, 20.4, 19.4 |

**That is no gain that we can measure, and the aim of 14 µs is missed.** The engine is a third of a worker's time, so 3% of it is 0.35 µs. We have not timed 96 real workers, which should gain more.

## The roofline

These are the stages of a call in large epochs, before the changes.

| stage | instructions |
|---|--:|
| running the transaction, with the application's decoding and encoding | 9,950 |
| opening its root, filing its visits and sending them | 3,900 |
| receiving and checking visits | 6,050 |
| reading the input, sending it on and receiving it | 2,900 |
| recognizing a repeated ID | 900 |
| offering outcomes, with the digest | 1,050 |
| writing rows: 1,050 in their pages, and 1,150 for the patch and the before-image | 2,200 |
| the rest of closing, with storing and sending the reply | 2,200 |
| the epoch's output, checkpoints and the exchange | 750 |

At two instructions a cycle and 3 GHz all of it would take 5 µs, and a worker's engine takes 12. Outside the engine a worker spends over 20 µs, so no change here can reach 14.

Not built:

- **Writing in place.** A row is copied out of its page once, and that copy is its one before-image. A run copies it again. Those copies and the second search in the page are about 1,000 instructions,
  or 0.4 µs of a worker's 35. A repair and a concurrent read would then have to rebuild old rows, where they now compare two numbers.
- **Keeping messages where they lie until the epoch ends.** They are already decoded without copies. What is kept of requests and traces costs about 300 instructions to copy.
- **Cheaper hashes of IDs and calls.** Both are stored, so they cannot change, and they must be keyed.

## The critical path up to 1,000 workers

[Escrow](escrow.md) already sends only sums to a hot entity, yet the path seemed to stop at 0.2 µs a call. **That was our measurement, and not the engine.** In a profile, 18% of the benchmark's time was
the kernel clearing new pages. A worker has a thread that touches memory ahead, and the benchmark has none. Among 1,000 engines, such a fault or the busy machine hits one in nearly every step.

The mode `path` runs the same epochs three times, and takes the shortest time of each engine's step. What the engine itself does, such as rebuilding a page's index, comes in every run and still counts.

    MIMALLOC_PURGE_DELAY=-1 cargo run --release -p engine-bench -- path all-buy \
        --workers W --shards S --partitions 1000 --calls 50000

All calls pay one promoter. S is W, but at most 250. Each cell is one such command on the quiet machine, where the five sizes ran at the same time.

| µs a call | 10 engines | 100 | 250 | 500 | 1,000 |
|---|--:|--:|--:|--:|--:|
| the critical path, before | 0.669 | 0.0725 | 0.0353 | 0.0217 | 0.0173 |
| after | 0.654 | 0.0692 | 0.0340 | 0.0220 | **0.0151** |
| the mean engine, after | 0.598 | 0.0575 | 0.0256 | 0.0143 | 0.0084 |

So 100 times the engines make the path 43 times as short. It has no network, and leaves out merging the summaries. What remains at 1,000:

- **At most 256 workers read input.** That step is a fifth of the path. It also became slower, from 121 to 151 µs, probably because a thousand kept buffers are cold when engines take turns on one core.
- **Chance.** An engine has 50 calls on average, and the slowest takes 1.5 times the mean to run its own.
- **Every worker hears every failure,** and one call in fifty fails here.
- **The default of 1,024 partitions** would give 24 of 1,000 workers twice the work. Such a cluster needs more, or a multiple of its size.
