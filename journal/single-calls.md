# Single calls: mostly the generator's fault

100,000 unbatched calls a second had a p99 of 482 ms over HTTP/1.1, and 300 ms over HTTP/2. We blamed
the gateway's 50 µs a call. That was the wrong guess.

Unless it says otherwise, each timing is a run of 3 to 7 s on a 32-core virtual machine that also ran compilers, with a
load average of 60 to 130. Versions took turns on one cluster. Latencies moved more between two runs
of one version than between versions, so read them beside the log's append time.

## What was wrong

- **The generator allowed 8,192 requests at a time.** At 100,000 a second that is 82 ms. Once the
  cluster was slower than that for a moment, calls queued in the generator, which counted it honestly
  and caught up slowly or never: in one run the gateway saw 110 ms and the client a p99 of 4.9 s, 4.8 s
  of it before sending. The limit is now 20,000, or what the limit on open files allows.
- **The first second opened thousands of connections**, on the threads that should have been sending.
  Its p99 was 253 to 313 ms, where most later seconds had 95 to 135. Connections for 100 ms of calls are
  now opened before the first is due. A crowd that really connects all at once would still see that
  first second.
- **The gateway did not size its table of files** where `ulimit -n` was 20,000, because it asked for
  file number 20,000 and ignored the refusal. Its clients could also take every file, leaving none to
  dial a worker with. It now keeps 512 back. We did not measure these apart.

With the generator mended, even the old gateway had p99s of 69, 75 and 104 ms, at appends of 10, 11 and
14 ms. The generator's own pool of connections, in place of hyper-util's, took its user time from 20 to
16 µs a call in one pair of runs.

With everything below in place, two checked runs of 60 s over HTTP/1.1, on 8 workers with Kafka and
Ceph, and still beside compilers:

| append | p50 | p99 | worst second's p99 | the gateways' cores |
|--:|--:|--:|--:|--:|
| 14.7 ms | 67 ms | **140 ms** | 232 ms | 4.5 |
| 8.2 ms | 31 ms | 77 ms | 208 ms | 4.2 |

The second was on a later commit. In runs of 5 s on one cluster, single calls had p99s of 54 and 84 ms
(94 over HTTP/2), and the same rate in batches 71 and 91. So what is left of the tail is the cluster's.

## Where the CPU goes

A little over half is the kernel: a `recv`, a `send` that runs the whole TCP path over loopback, and
waking the client, which alone was a quarter of the time of the gateway's threads. The rest is flat, and
mostly hyper's. The ledger and validation hardly show. CPU a call at the gateway, user and system:

| design | two gateways, 50,000 a second each | one gateway, 100,000 | one gateway, 170,000 |
|---|--:|--:|--:|
| a pool of 6 threads, a submission for each call | 34, 36, 37 µs | 29, 26 µs | 30, 25 µs |
| **6 threads with a loop and a collector each** | 37, 39, 39 µs | 23, 27 µs | 20, 22 µs |
| collectors on a shared pool, the dispatcher apart | 36, 38, 34 µs | | |

The first column is on Kafka, and the others on the embedded log, which needs far fewer connections.
We expected a thread with its own loop, and one submission for each turn of it, to halve the cost. At
50,000 a second it gains nothing, since a thread then finds only a call or two when it wakes. It pays as
a gateway fills up, so we kept it: at 170,000 the p99s were 22 and 35 ms, against 365 and 25. But the
machine also happened to be less busy in three of those four runs.

Tried and not kept:

- **Napping for 400 µs** before a thread waits for its sockets, so that it finds more: 27 and 28 µs
  against 34 and 31, for up to 0.7 ms more. Half a core is not worth a millisecond here.
- **The same nap in the generator** saved it about 2 µs, but makes it kinder than real clients are.
- **Two threads** cost 27 µs, but replies come an epoch at a time, and took 29 ms to write.

We did not try a parser of our own in place of hyper, which could save a third at most.

## Batches

A batched call costs the gateway 2.9 µs and the generator 1.9: together 1.2 cores at 250,000 a second,
in a flat profile. In the log it takes 72 bytes, but 18 after lz4, so about 4.4 MB/s. Neither is worth
more work. Time inside the gateway, for each submission, at 200,000 to 300,000 calls a second:

| stage | mean | p99 at most |
|---|--:|--:|
| from the request's head until the dispatcher has it | 0.2–0.3 ms | 1.1–4.2 ms |
| waiting for the next append | 2.2–3.4 ms | 6.6–8.3 ms |
| from a reply's arrival until it is written, lingering 1 ms for the rest | 1.1–1.8 ms | 3.4–6.6 ms |
| the same, lingering only until the timer's next tick | 0.9 ms | 5.3 ms |
| **the same, with no lingering** | 0.2 ms | 2.7 ms |

Lingering was meant to save writes. Without it a call costs about 0.3 µs more at 200,000 a second,
and perhaps 1.3 at 100,000, so it went. The last two rows are one run each.

## A busy entity was taken for a flooded one

The [window for a crowd](peak.md#a-crowd-at-one-entity) tolerated 1.25 times the delay of a calm
cluster. But any load near the capacity causes more than that, so the window stayed narrow, the line
overflowed, and the window narrowed further. These figures are exact, from the real ledger in simulated
time, for one entity on a cluster that can do 200,000 calls a second. Each is the rate in the end:

| offered | before | tolerate 100 ms until the line overflows | **until three of four calls are refused** |
|---|--:|--:|--:|
| 170,000 | 138,000 | all | all |
| 170,000, after a pause of 150 ms | 132,000 | 138,000 | all |
| 170,000, after a pause of 1 s | 138,000 | 132,000 | all |
| 400,000 | 132,000 | 133,000 | 183,000 |
| 2,000,000 | 125,000 | 125,000 | 125,000 |

The price is that an entity offered up to about four times what it can do may now delay others by
100 ms. On the real cluster, `floor` at 200,000 a second still fell behind, with calls spending about
110 ms inside the cluster, so there the engine was probably the limit. Beside a floor offered 2,000,000
a second, the p99 of unrelated transfers went from 80 to 95 ms, in one run of 8 s whose first figure
includes Kafka's warming up.
