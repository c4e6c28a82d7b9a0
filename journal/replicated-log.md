# A replicated log of our own

## The problem

On separate machines, appending a cut to Kafka took 26 to 104 ms of each call, on disks that sync in 1.4 to 5.5 ms. Kafka syncs five times for each append, its followers begin when the leader has finished, and it waits for the slowest of three.
An independent prototype compared the choices, with a round trip of 2 ms and 3 ms added to each sync:

| ms | a cut, p50 / p99 | a frozen follower | a frozen leader |
|---|--:|--:|--:|
| Kafka | 61–70 / 137–160 | 761–849 | 1,131–1,243 |
| NATS | 23 / 44 | 126 | over 15,000 |
| plain files and `openraft` | 9 / 11 | 19–39 | 160–183 |
| the floor: write to three, wait for two | 7 / 8.5 | | |

TiKV's `raft` was as quick, but has had no release since 2023. The prototype also lost about 380 acknowledged records, when one replica lagged and another returned empty.

## The design

**One Raft group for everything.** We compared it with nine logs of three processes each, one for each stream. That overstates the cost of nine groups in one process, though not their syncs.
The load was the `latency` example at 100 MB/s, on one quiet 32-core machine with one disk. Each cell is the range of three runs.

| | a cut, p50 / p99 in ms | input, p50 / p99 | cores |
|---|--:|--:|--:|
| nine groups | 2.5–2.8 / 4.1–4.8 | 3.2–4.2 / 5.7–7.1 | 6.4–6.6 |
| one group | 1.7–2.0 / **30–63** | 2.2–2.5 / 30–64 | 2.2–2.4 |
| one group that deletes gradually | 1.9–2.1 / 3.6–4.0 | 2.3–2.5 / 3.9–4.2 | 2.4–2.6 |

The second row looked like cuts that queue behind input. It was the disk, which discarded a retired segment of 96 MB at once; the nine never wrote enough to retire one. A segment now shrinks by 1 MB at a time.
The last row also has four threads for each replica instead of two. One group needs one sync for all streams, one guard, and nothing for each topic. The price is that one replica serves all readers, and that its failure pauses every stream.

**A journal, and files for what outlives it.** The usual state machine would write every record twice. But the streams are trimmed within seconds, while events stay for a day, so one shared file could never be deleted either.
So committing only notes in memory which entry holds a record. When a segment retires, its untrimmed records are copied to their channels' files. Raft's snapshot is those files and their bounds, and a follower fetches only what it lacks.

**A lone server has no journal.** It shares the server, the client and the files, and commits with its own sync. Raft with one member would have needed a migration of every folder, for no gain. Its folders keep format 2.

**A failed write is repeated**, from memory, after cutting off what it left. The replica is then only slow, and needs no restart.

**A replica keeps its number when it loses its disk.** The library's answer is a new member for each disk. But an old copy of a disk has the old member's name, so it needs a guard anyway, and with the guard a change of members adds nothing.
The rules are at the head of `guard.rs`, `witness.rs` and `seats.rs`. They keep the rule of [L10](bugs/L10.md), and its limit: a machine that is restored with its memory is believed.

## What the simulation found

It runs our rules under a small Raft of its own, so it says nothing about the library or the files.

- **Asking both peers once is not enough.** A follower answered. The leader then committed an entry with that follower and the replica that was being replaced, crashed before its own sync, and answered without the entry.
  This follows from overlapping the syncs, and we had reasoned our way past it. A replica now asks twice, and takes each peer's newer journal.
- An empty predecessor could take its seat back from a working replacement, which amounts to a second lost disk. Now nobody displaces a replica that answers.
- Both peers must accept the same claim of a seat. The code did check that; the first model did not, and lost an entry.

At first it missed three of ten planted bugs. It found them once links were cut in pairs, and once a disk could go back right after granting a vote.

The test runs 10,000 seeds. In a longer search, seed 173,372 left the log stuck, after two replacements whose predecessors kept running and an old copy of the third disk.
The witness covered votes and entries, but not seats, so a disk could forget a replacement unnoticed. [An independent check](replicated-log-check.md) closed that hole, and others.

## Speed

`sale` at 250,000 calls a second for 8 s, with 12 workers and a folder as the store, on the same machine. Every epoch's output is in the log. Three runs each, all checked:

| | p50, ms | p99, ms | the log's cores |
|---|--:|--:|--:|
| a lone server | 13.5–14.4 | 25–29 | 2.1–2.2 |
| three replicas, first version | 14.9–15.6 | 35–165 | 2.8–2.9 |
| with one thread each instead of four | 15.0–16.5 | 54–81 | 2.1–2.2 |
| with two | 14.5–15.7 | 38–61 | 2.7 |
| and no message only for a commit | 14.5–15.2 | 34–53 | 2.5 |
| and Raft's larger batches | 14.3–14.5 | 43–46 | 2.5 |
| and input gathered for 1 ms | 14.9–16.1 | 38–56 | 2.2 |
| **chosen**: four threads, no message for a commit, gradual deletion | 15.2–18.6 | 29–36 | 2.6–2.8 |
| that, with a follower frozen for 2 s | 14.9–16.3 | 27–28 | |
| with the leader frozen for 2 s | 15.1–15.8 | 223–261 | |
| with 3 ms added to each of the log's syncs | 31.7–32.9 | 43–44 | 1.5 |
| a lone server with those syncs | 28.4–28.7 | 42–43 | 1.2 |
| three replicas at 200 calls a second | 5.6–5.8 | 8.6–9.8 | 0.8–0.9 |

The rows from the chosen one on were measured on a later build of the workers, except the lone server's. The branch with the switches has been lost.
We kept four threads because the leader already takes 1.4 cores. Gathering input saved a tenth of the CPU time, and cost half a millisecond.

**The goal of 3 µs for a call is missed**: it takes 11 µs, or 6 with the slower syncs. The time goes with the number of rounds, not of bytes. In a profile on a busy machine, switching and waking threads took over a quarter, and all copies in user space under 5%.
So we left the copies. Not tried: overwriting old segments, which would spare the file system's own journal on each sync, and confirming a segment's header less often.

With the slower syncs, a cut takes 17 ms, since it waits for the append of the outputs, and each append first waits for the sync under way.
[A later entry](separate-machines.md) has the runs on separate machines.

## A review of the staged write cache

A test lost records while `bad_machine.c` also held back writes to the witness, and it was changed to let those through. An independent check read that change, and found that the test had been wrong.
The witness is never synced, so a kill left its first note in place, which then vouched for an old disk. Real memory cannot do that: a killed process leaves its last note, and a power cut leaves none.
The tests' power cut removes the note, and writes to the replica's folder are held back as before.
