# Where a worker's CPU time goes

## The problem

Twelve workers on one machine took 46.7 µs of CPU time for a call of `sale`, and the aim is a third of cd38d0cb's 42.5. [The engine alone](instructions.md) runs 30,000 instructions for it,
and we had been planning to rewrite that: to write in place, to reuse arenas, and to stop allocating. But nobody had profiled real workers since standbys and recorded outputs came.

## The profile

A quiet machine with 32 cores (AMD EPYC) ran commit 3cc8956e on the lone embedded log, at 250,000 calls a second. The build had frame pointers.
`perf record -g -e cpu-clock` sampled the workers for 6 s, and each share is multiplied by the 46 µs that `/proc` gave.

| thread | stage | µs a call |
|---|---|--:|
| engine | system calls: sending 6.9, polling 2.1, receiving 1.5, others 0.8 | 11.3 |
| | the engine's steps | 11.8 |
| | — running transactions, of which 3.2 are inside the application's `invoke` | 5.0 |
| | — checking visits | 2.2 |
| | — writing rows and replies, of which 1.1 is closing gaps and growing indexes in pages | 2.9 |
| | applying standbys | 2.9 |
| | relaying, encoding and decoding frames, and reading cuts | about 3 |
| | compressing the output | 1.2 |
| | taking the output, setting savepoints and adding up unsaved bytes | 0.9 |
| | the rest | about 2 |
| main | logs, replies and feeds, mostly in the kernel | 8.3 |
| store | checkpoints and merges | 3.0 |
| others | heartbeats and the heap's reserve | 1.2 |

**So the planned rewrite could not have reached the aim.** With an engine that cost nothing, a call would still take 34 µs. More than half of the time is spent for each step or each epoch, and not for each call,
since a worker has only about 80 calls in an epoch. And the engine takes 12 µs for its 30,000 instructions, which is less than one instruction a cycle: it waits for memory.
Instruction counts do not show that, so we sampled single instructions in `engine-bench time` to find the cache misses.

A profile on a busy machine misled us first. Its epochs took 250 ms, so everything that is done once an epoch vanished from it.

## Feeds

Each worker got eleven messages an epoch for its standbys. Each woke the main thread, which woke the engine's thread, only to put a few kB in a list.

| option | |
|---|---|
| The owner sends every 20 ms. | Not built. The last accepted epochs would die with it, so every failover would have to read the log. |
| Fewer standby workers for each owner. | Not built. A failure would need long chains of swaps, and a new rule that keeps standbys where they are. |
| **The owner sends at once, and the standby looks every 20 ms.** | Chosen. A message that waits in the receiver's socket outlives its sender. |

The sockets are in no poll, so a send wakes nobody. The standby also looks when it reads of a checkpoint or a view, since one that seems to be behind the checkpoint would be loaded again.

| by itself, in turns | before | after |
|---|---|---|
| the workers' µs a call | 46.8, 47.4, 45.5 | 44.8, 44.8, 42.4 |
| of which the main thread | 8.1, 8.8, 8.2 | 5.9, 5.7, 4.5 |
| p99, ms | 39, 31, 31 | 31, 37, 29 |

## Cache misses

| what the samples showed | change |
|---|---|
| About 6% of the engine's time went into finding a worker's partitions. They lay in a list of all 1,024, a kB apart, and each epoch walks that list a dozen times. | The list has no gaps, and a small table gives each partition's place. |
| 3% was one read: a new call's slot among the 4 million recent requests. | It is prefetched with the call's entity. |
| 6% was the allocator reading the next free block. mimalloc hands out every other block of a page before one that was just freed. | The engine's thread keeps the last 32 freed blocks of each size, up to 14 kB. That gives every short-lived vector what an arena would, without changing any of them. |
| Closing a page's gaps copied each record into new, zeroed chunks, and cleared a table larger than the page. | Records slide down in place, each run of neighbours at once. |
| A standby waited for its replies' memory after it had waited for its rows'. It kept its parts in a tree. | The two waits overlap, and the parts are in a queue. |
| Each of eleven subscribers parsed the whole output to find its share. | The feed indexes it once. |

`engine-bench time sale --calls 1000 --workers 12` gave these on a busy machine, with each pair running at the same time. They are too noisy to rank the first three changes.

| | µs a call, before | after | instructions, before | after |
|---|---|---|--:|--:|
| the list, the prefetch and the gaps | 7.5, 8.4, 8.0 | 7.6, 7.9, 7.6 | 31,720 | 31,285 |
| freed blocks, by themselves | 7.5, 8.3, 8.1 | 6.5, 6.7, 8.1 | 31,509 | 31,030 |

Then the quiet machine ran 3cc8956e and the result in turns. That build also has [shared memory](shared-memory.md) and [one append](one-append.md), which account for most of the kernel's share.
The stages are from 2 s of samples in each run.

| µs a call | 3cc8956e | after |
|---|---|---|
| the workers in all | 48.7, 48.5, 47.8 | **35.2, 34.7, 34.8** |
| the kernel | 19.0, 18.5, 18.2 | 7.1, 7.4, 7.1 |
| the allocator | 2.9, 3.2, 3.1 | 1.2, 1.2, 1.4 |
| sweeps of standbys | 2.1, 2.5, 2.5 | 2.0, 1.9, 2.0 |
| serving feeds | 0.8, 0.9, 0.8 | 0.6, 0.6, 0.6 |
| copying and clearing memory | 2.6, 2.7, 2.6 | 2.6, 2.6, 2.6 |

The aim of 14 µs is missed by far. At 350,000 calls a second the same build takes 27 to 28 µs, which shows again how much is spent for each epoch.

## Compaction

That build ran `sale` at 350,000 a second for 30 s, in turns. Nothing in compaction has changed since it [missed its 10%](checkpoints-by-work.md#on-a-cluster) on a noisier host.

| | without compaction | with it |
|---|---|---|
| p50, ms | 10.4, 10.6, 10.5 | 10.7, 10.8, 11.4 |
| p99, ms | 22.9, 22.4, 19.5 | 22.0, 22.1, 24.1 |
| the workers' µs a call | 25.9, 25.7, 25.3 | 27.5, 27.4, 28.4 |

The medians of the p99 are equal, but the worst turn is 24% apart, and 30 s have only the first merges. So the 10% is likely here and not proved, and a store on the log's own Ceph disks was not tried.

The snapshot crate's `restore` example, with `sale` on a folder, took 1.01, 0.95, 0.94, 1.17 and 1.16 times as long as a fresh copy after 1,000 to 5,000 checkpoints. That is one run on a busy machine, and the aim is 1.25.

## What failed

- **Sweeping standbys every 50 ms** instead of 20 should have given each partition a larger batch. One of the simulator's tests then no longer staged its fault, in which standbys must be behind,
  so the change went again before it was timed.
- **Keeping the zstd context** of outputs showed no gain: 1.2 to 1.4 µs a call before, and 1.5 after, with other changes beside it. It went again.
- **Build settings.** A new project has Cargo's default release profile, and ours has thin LTO and one codegen unit for the engine. That is 32,610 instructions a purchase against 31,285.
  The 4% is about 1% of a worker's time, so the template stays as it is. Profile-guided builds need a training run for each application, and were not tried again.

## Not done

- Writing rows in place, and arenas that outlast an epoch. Copying is 7% of the workers' time, and a part of that would stay. [Small epochs](small-epochs.md) has what came of both.
- An owner still makes eleven sends an epoch for its standbys.
