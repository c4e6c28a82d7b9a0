# Shared memory within a machine, and fewer wake-ups

[On separate machines](separate-machines.md) a step is three hops, and each begins by waking a process. Of an epoch's 42 ms, the hops within a machine took 8.5, and busy receivers 4.3.
On one machine, twelve workers used 4.1 cores for 200 calls a second. One process for each machine would avoid much of that, but a crash would then take eight workers with it.

## What was built

Two workers with the same `--machine` still open their authenticated connection. They then try to pass each other a ring of 1 MiB and a *doorbell*, over a Unix socket with a random abstract name.
If that fails for any reason, they keep to the connection. That one rule covers separate pods, a filter on system calls and a limit on file sizes.

- **The memory is a `memfd`.** It has no name to clean up or to guess, and does not count against a container's `/dev/shm`. It is sealed against shrinking, so a peer cannot cause a `SIGBUS`.
- **Each ring has one writer, and there are no locks.** A worker that dies or freezes has only sent less, which is what a socket would show. The connection's end is still the link's end, and lost frames are still sent again.
  So the exchange, the simulator and the chain of waits did not change.
- **An empty ring starts again at its first byte.** It touches only as much memory as its longest backlog.
- **Only the last sender wakes the receiver.** Before a worker sleeps, it marks the rings whose frames its hop lacks, and writes their number in its doorbell. Each of those senders counts down, and the one that reaches zero writes to an `eventfd`.
  A socket cannot do that: a hub with seven spokes was woken up to seven times in a hop, and each of twelve workers on one machine up to eleven times.
- **Each ring has the time of its last write.** Frames are now read together, which would have hidden every straggler.

The doorbell is no futex, because the engine's thread must also wake for sockets and its inbox.

## The options

`xtask/steps.c`, in commit 60f39280, runs steps on 3 machines of 8 processes, all on one host, with frames of 4 kB within a machine. Three runs on a crowded host, whose times were too noisy to tell the options apart:

| within a machine | wake-ups in a row | a machine's CPU time for a step, µs |
|---|--:|--:|
| TCP to the hub, as before | 3 | 304 to 343 |
| Unix sockets to the hub | 3 | 233 to 395 |
| Unix sockets to a relay that does nothing else | 3 | 340 to 415 |
| **shared memory to the hub** | 3 | **142 to 227** |
| shared memory, and whoever finishes last sends for the machine | 2 | 136 to 160 |
| the same, with one futex for all | 2 | 112 to 161 |

**A step is still three hops.** We did not build the last two rows. A TLS session cannot be shared, so every worker would need a connection to every other hub, and a wait for a machine's frame would no longer name the worker to blame.
It would save one wake-up in three, which is about 4 ms of an epoch on the VMs by the figures above. A hub that spins should save two.

## Spinning

With `--spin`, a worker that waits in a step polls for that long before it sleeps. Its doorbell is not armed meanwhile, so its senders make no system calls.
It is off by default. On a crowded host at 100,000 calls a second, one run with 2 ms took 161 ms for an epoch's steps, against 66 without.

**The question for separate machines:** does it shorten the epoch where each worker has a core, and is it enough that the hubs spin? `xtask/many-machines.sh` takes `SPIN=5ms`, and `SPINNERS=1` for the hubs alone.

## Wake-ups, by thread

`xtask/wakeups.py` counts them. These are twelve workers on a crowded host, with a load average of about 70, in three alternating runs of release builds. Each row has one cause, so it shows that change by itself.

| thread, and change | at | cores before | after | sleeps a second before | after |
|---|---|---|---|---|---|
| engine: shared memory | 200 calls a second | 0.98 to 1.44 | 0.90 to 1.07 | 11,300 to 14,600 | 6,000 to 7,600 |
| CPU probes: quick repeats only for a worker that stands out | 200 | 1.07 to 1.11 | 0.37 to 0.38 | | |
| health: peers on the same machine take turns | idle | 0.11 to 0.12 | 0.06 to 0.08 | 2,100 to 2,200 | 1,300 |
| heap: the reserve is renewed after 50 ms of CPU time | idle | 0.06 to 0.07 | 0.03 to 0.19 | 120 | 120 |
| memory: measured every 250 ms while far from the limit | idle | 0.02 | under 0.012 | 240 | about 50 |
| **all of the workers' threads** | 200 | 2.4 to 2.9 | 1.6 to 1.8 | 17,400 to 21,400 | 11,500 to 13,700 |

- **On a crowded machine, over a third of the CPU time went to measuring how crowded it was.** Every probe was slow, so every worker spun for 25 ms four times a second. But nobody is evicted unless it is far behind the median,
  so now only that makes the coordinators ask for quick repeats. We had expected timers to be the waste, and they were a tenth of this.
- **Pings.** While epochs run and nothing is late, a round pings three peers on the same machine, and all peers elsewhere. A step that waits for 10 ms brings pings to all, as before, so detection under load is no slower.
  In an idle cluster, a frozen worker is still pinged by about three peers in each round.
- **The heap's worse runs** came just after the start, probably because the reserve is now filled later. Ten seconds on, it was no longer among the five busiest threads.
- **Left as they are:** the watchdog's 40 ticks a second, which bound a call's memory and cost 0.001 cores a worker, and the health thread's 100 under load, which time a stall.

The engine threads' remaining time is flat. A quarter is in the kernel, a fifth in the engine, which visits every partition in every epoch, and most of the rest goes to the 132 frames of each step.

## Reading input on every machine

Readers are already spread evenly over the workers, so a log with at least as many shards as machines gives each machine one. `xtask/many-machines.sh` now takes `SHARDS`. We left the default at 8, and did not measure more.
A gateway spaces its appends by half of the log's latency, so the number of records in an epoch may limit the busy readers before the shards do. More shards would also mean more appends.

## Not done

- **Why one machine was usually last in step 2** on the VMs is still not known. With three or four machines on a crowded host, no machine stood out in that step alone.
- **A step fewer.** [Overlapping epochs](many-machines.md#second-round) lost when it was tried, and we did not try it again.
