# From idle to 250,000 calls a second

## The problem

A new cluster was slow for its first two seconds of heavy load, and that is when a sale opens. [We had two
suspects](noise.md#transfers-on-a-new-cluster): Kafka's JIT compiler, and the first touch of memory. The aim is that no
second has a p99 over 100 ms, with no warm-up.

## The cause

We sampled each process's CPU time and page faults twice a second, during transfers at 250,000 a second on a new cluster.
For the first 1.5 s the eight workers spent 2.4 to 2.8 cores in the kernel, and 1.0 afterwards. They took only about 850
faults in each half second, so one fault cost about a millisecond. These are huge pages, which a VM's host must find and
the guest must clear.

A worker grows from 83 to 218 MB in its first busy second, although with small pages it grows by only 35 MB. Each thread
gets its own pages for each size of block, and every first touch takes a whole huge page. Workers move in lockstep, so
each of these faults stops all of them. A gateway grows by as much.

We already [touched memory ahead](memory.md#the-rest-of-the-process), but only a quarter of the process's size, in units of
31 MB. So a new process had no reserve at all. Worse, an idle process gave its free memory back after five seconds.

## Options

One run each on a machine that was also compiling. The figures are the p99 of each quarter second, in ms.

| | first | second | third | fourth |
|---|--:|--:|--:|--:|
| as it was, two runs | 477, 223 | 774, 206 | 754, 167 | 610, 80 |
| no huge pages | 70 | 75 | 97 | 71 |
| **a fixed reserve of touched memory** | 83 | 56 | 50 | 36 |

Without huge pages the start was even, but the later p50 was 40 to 70 ms where the reserve gave 20. That may be noise, but
a state of gigabytes needs huge pages anyway.

So every worker and gateway keeps 160 MB touched, from its start. The rule for idle processes is gone: freed memory is
given back only near the limit, or when there is far more than the state explains. The price is about 100 MB more for a
busy process and 160 for a new one. `--memory-reserve` changes it.

## Measured

Fresh clusters with Kafka and Ceph on a 32-core VM that ran nothing else, in turns. The VM had just booted. Each
figure is the p99 of the worst half second in the first five seconds, in ms. In a run marked \* the host withheld over 40
seconds of CPU time.

| | before (c9628a7) | with the reserve (d275d0c) |
|---|---|---|
| the sale with 9M fans, after idling | 70\*, 52, 63 | 74, **110**\*, **135**\* |
| skewed transfers, at most a second after set-up on a new cluster | **1,008**\*, **151**, **151** | **111**, **717**\*, 99\* |

[Later runs against cb628a7](earlier-figures.md#a-sale-opens-and-a-worker-freezes) met the aim for the sale, and missed it once of three for the transfers, at 129 ms.

## Wrong guesses, and what is left

- We expected the sale after idling to suffer as much. On a quiet host it does not, since funding the fans has already
  grown each process, and the memory that is given back returns as small pages.
- We expected Kafka's compiler to matter more. It takes up to four cores for five seconds, but with the reserve it is
  what remains: the slowest calls of a new cluster wait about 50 ms for their cut.
- The reserve broke two tests. The watchdog took its growth for a slow call's, so it now pauses during one. A test that bounds a process's
  peak memory now runs with no reserve, and with the same bound.
- The two runs near a second were not a cold start. Their time was in deferred calls and the second step: these transfers
  were then close to the engine's capacity, and a busy host tipped them over.
