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
