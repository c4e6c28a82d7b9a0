# Two appends and an epoch: where a purchase's 45 ms went

## The problem

The sale's p50 was 45 ms and its p99 75 to 120, although an fsync on this disk takes 0.3 ms and an epoch
computes for about 3. [peak.md](peak.md) blamed the store. To find out, we timed every append, cut and
epoch, beside a probe that only calls fsync and one that only sleeps.

All runs are `sale` at 250,000 calls a second for 12 s, with 1M fans and 8 workers, each on a fresh
cluster on a 32-core machine that ran nothing else. Variants took turns. Its host had other tenants, and
a run in which they took over half a core is marked \*. Times are p50 / p99 in ms.

| | calls | input's append | wait for the cut | epoch | flushes a second |
|---|--:|--:|--:|--:|--:|
| as it was | 46 / 77 | 11.0 / 24 | 15.6 / 37 | 6.2 / 15 | 5,800 |
| again | 45 / 75 | 11.4 / 24 | 14.0 / 34 | 6.1 / 13 | 5,700 |
| again\* | 56 / 116 | 14.7 / 38 | 16.4 / 53 | 7.8 / 24 | 4,700 |
| no checkpoints | 36 / 58 | 9.2 / 19 | 10.9 / 27 | 5.1 / 10 | 6,500 |
| everything on tmpfs | 18 / 35 | 3.0 / 10 | 4.0 / 16 | 3.1 / 8 | |

So the store is a quarter of it. The rest is that the disk's one queue is always full of Kafka's
flushes. A trace shows why: each replica syncs five times for an append, once for the log and twice for
each of two indexes, and the followers begin when the leader has finished.

## What we kept

**An index entry every 128 KB of input**, not every 4. The index is still synced, but mostly unchanged.
An append took 8.9 ms in the one run beside those above, and 8.6 to 10 in later ones. The control stream keeps its entries, because a
read scans from the last one and its records are tiny.

**No second queue for cuts.** A cut waited 1.5 appends on a good day and over two on a bad one, where
1.5 is the most that one request in flight explains. librdkafka seals the next request as soon as it has
one record, so a later cut waits for both. We now hold records until the request before is answered.

| | calls | the cut's wait, in appends |
|---|--:|--:|
| librdkafka's queue | 43 / 74, 40 / 73, 38 / 62 | 1.73, 1.60, 1.63 |
| held | 35 / 58, 38 / 65, 39 / 69 | 1.37, 1.30, 1.44 |

The last pair shows no gain for calls, as its appends were slower. The point is the bad day: on a
machine busy with compilers, the wait was 2.6 appends before and 1.6 after.

**Staying awake between steps.** We had [tried spinning and dropped it](peak.md#epochs), because the
cuts then queued: that was the second queue. An engine now polls for 1 ms after it has sent a step, and
only while most steps are quick. An epoch takes 4.2 ms instead of 6.0, for about one core in all. A spin
of 3 ms gained no more. Once epochs ran during their appends it gained nothing, and [was removed](cpu-per-call.md#spinning).

## What lost

These were settings, so they have no commits. Most ran once or twice, and only large effects would show.

| | result |
|---|---|
| Kafka 4.3.1, which syncs three times | p50 was 12 to 20% lower in most pairs. The two further syncs are a fix for damaged indexes after a power cut, and our handling of [lost disks](lost-disks.md) was tested on 4.4. Not worth that |
| no `flush.messages`, and `chattr +S` on Kafka's folders: one sync | appends of 7.8 and 8.6 ms. We expected 5. And a client could no longer check that the log is safe |
| half the appends, twice as far apart | the same latency, and up to a core less in Kafka |
| epochs every 2 ms, not every half append | epochs of 2.2 ms, but the cuts wait that much longer: 35 / 75, 34 / 58, 42 / 97\* |
| checkpoints every 250 ms, to shorten a replay | p99 of 99 and 142 ms |
| G1 or the parallel collector, no optimising compiler, more or fewer threads, four shards, 1 GB segments, no compression | nothing that stood out from the noise |
| 12 workers | the same, for two more cores |

**Not built: running an epoch while its input is being appended.** The gateway would send its record to
the worker as well, and the cut would wait for both. That hides the shorter of the two, about 5 ms. But
one slow append would then hold up every call instead of its own, and a record that never reaches the
log would need a rollback or a way to travel in the cut. The estimate did not pay for that. Between
machines it [did](previews.md).

## One stall in every run

Each run had a second with a p99 of 150 to 225 ms, always near 5.3M calls. We took it for something that all
workers outgrow at once, and suspected the replies' budget and the filter of IDs. But every run also had the same
set-up, so the same count of calls was the same *time*. Sampling the disk ten times a second showed 397 MB of
discards at that moment, and `perf` showed whose: Kafka's scheduler. It begins its tasks 30 s after its start, so it
deleted half a minute of trimmed segments at once. With `log.initial.task.delay.ms` at 100, the worst second of
three 60 s runs was 82 ms. Look at what the machine is doing before reasoning about the code.

## Wrong guesses

- That the number of syncs was all. Going from five to one took a third off an append, not two thirds.
- For one set of runs the epochs' p99 doubled, and we suspected two changes to the engine. Profiles
  cleared both, and later runs were normal. It was most likely that machine.

## A client that never came back

While testing this, a test of old disks hung: Kafka was healthy and being written, and one reader read
nothing. It did so in two of twelve more runs, and a third failed on the test's own client. With
librdkafka's tracing on, the stuck consumers fell silent while starting over from their bootstrap
addresses, which they do when every broker seems down. We did not find the lock, and cannot make it
happen at will. In a worker this would have stopped commits, though never given a wrong answer.

Our first fix, replacing a consumer that is behind and fetches nothing, was in those twelve runs and did
nothing: as far as we can tell, closing a stuck client hangs too. Now clients do not start over, each kind
is replaced when it makes no progress, and nothing waits for one to close. In twelve more runs, on as
busy a machine but without the tracing, no client stuck. One failed all the same: the overloaded machine
stalled Kafka for 5 s during the final reading, and the test took `Unavailable` there for a failure. It now asks again.

The replacing has a test of its own, which sticks clients in another way: they have forgotten the only broker
that returns. It fails if either the reader or the client that it asks is not replaced.
