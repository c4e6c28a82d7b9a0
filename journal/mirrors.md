# The minute in which a machine fails, and mirrors

## The problem

The number that matters is the sale's p99 over a minute in which a machine fails. We had measured the pause on 96 workers, [0.45 to 0.8 s](shared-reads.md), but never that minute.
All runs here are `sale` at 250,000 calls a second on [12 eight-core VMs](../docs/benchmarks/many-machines.md#the-machines), with temporary log lines for the phases.

**On quiet hosts the minute already met its target**, with 93 and 80 ms. But it had little room, and the load was the part of the pause that varied most.
Times are in milliseconds, of the slowest worker.

| | reading the store | with complete mirrors |
|---|---|---|
| from the last epoch until the view is read | 128 to 136 | 117 to 136, and 218 on noisier hosts |
| **from there** until the lost partitions are loaded | 113, 133, 1,002 | 46, 50, 54, 54, 55, 57, 70, 71, 72, 83, 102, 106 |
| until the readers have their first records | 35 to 51 | 40 to 75 |
| until the first cut is read | 157, 183, 1,070 | 83 to 165, and 268, 337, 364 |

The last figure in the left-hand column was a run's sixth failure, when returning workers had overloaded the store. The backlog needs no work: it is gone 0.1 to 0.2 s after the first cut.

## The options

- **Standby partitions on the successors.** The successor must then be known before the failure, whichever machines fail, and that constrains placement. Every write is applied twice, on the engines' threads. Not built.
- **Load on suspicion.** That gains at most the 100 ms of detection, and the store's slowest answers take longer. Not built.
- **Keep the bytes, not the partitions.** One worker already reads for all of a lost worker's successors. It now does that reading beforehand, after each checkpoint, and keeps the result as a *mirror*. We chose this.

A mirror has the manifest and the small segments of rows and ID hashes, about 4 MB for each worker here. The requests and answers between workers are the same as before, and the state machines are unchanged.
Objects never change, and the successor checks every block, so a mirror can be incomplete but not wrong. The load now ends at about the time when the readers start, so decoded standbys would gain little more.

**Preloads use the mirrors too.** A returning machine's partitions come from 85 owners, so it had nothing to share, and needed about 5,000 requests. A cluster's first return did no harm. In a run with six failures, later ones took 6 to over 16 s,
and delayed calls by 200 to 370 ms. The first version of mirrors was on for part of that run, and added to the store's load. In another run such delays coincided with the workers [spilling their redo logs](spilled-redo-logs.md).
With preloads from mirrors, five returns in 90 s caused no spill, and the slowest 50 ms around them had a p99 of 163 ms. Those preloads took 0.1 to 1.1 s.

**The cost** is one more request to the store for each worker and checkpoint, and one for each span that compaction writes. The request for the manifest also brings the checkpoint's own segments.
Mirrors take at most 64 MiB of a worker's memory, and none under memory pressure. On one machine, with 8 workers, in three runs of each build:

| | before | with mirrors |
|---|---|---|
| p99 over 12 s at 250,000 a second, ms | 125, 66, 53 | 54, 59, 61 |
| at 380,000 | 74, 82, 53 | 55, 100, 63 |
| the store's cores at 250,000 | 1.20 to 1.34 | 1.45 to 1.49 |
| longest gap when a worker freezes, ms | 199, 235, 253 | 204, 159, 158 |
| p99 of those 24 s, ms | 164, 132, 154 | 112, 79, 80 |

## What failed

The first version chose the reader by its place in the view. Every view then emptied nearly every mirror, and 6 s after one, a load still took 232 ms. The reader is now chosen by rendezvous hashing, which a view barely changes.

We also tried to mirror segments of up to 4 MB. That one trial was on an overloaded store, and showed nothing. One worker would serve all those bytes where the store has many machines, so large segments still come from the store.

## A step of 200 ms

In 3 failures of 15, the first epoch after the recovery took 200 ms longer than usual. The one whose steps we traced lost 226 ms in a single step. That epoch has the whole backlog, and 200 ms is the least that Linux waits before it sends a lost packet again.
Links between nodes now ask for 20 ms, which Linux 6.15 and later allow. On loopback, with one packet in 500 dropped, a loss cost 206 to 214 ms before and 26 to 38 after.

With that, none of 11 failures had such a step. **That is weak evidence**, since chance alone gives it one time in eleven, and we never saw the lost packet. Without faults, runs of 20 s had a p99 of 56 ms either way.
A VM that stalls now causes needless retransmissions. The worst run that we made had this change and a VM that lost half of its CPU time, and we did not separate the two.

## What is left

[The minute's p99](earlier-figures-at-scale.md#a-minute-in-which-a-machine-fails) follows the hosts' noise more than the pause. Noise also lengthens detection, which is now the largest part of the pause. The worst second misses 250 ms in every run.

- **Failures in quick succession still overload this small store.** With one every 16 s, six failures and five returns had at most 0.28 s without a commit, and a p99 of 171 ms over 90 s. With one every 10 s, the first three were as quick.
  Then checkpoints were late, mirrors fell behind, returns waited for up to 48 s, and loads took 0.2 to 1.4 s. The p99 of that run was 839 ms. We suspect compaction, which rewrites every moved partition after each view. Mirrors must read those segments too.
- A preload still reads each later checkpoint's changes from the store.
- When the redo logs end one epoch early, the replay adds 35 to 60 ms. One such recovery refused 1,496 calls.
- Wrong evictions are as likely as before. We did not repeat the runs with 300 GB.
- The simulator shares reads, but has no mirrors. Tests of the snapshot and node crates cover them, and every test on real processes uses them.
