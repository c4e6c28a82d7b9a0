# Recording every epoch's outputs

## The problem

A recovery ran answered calls again, and stopped if they came out differently. One local `HashMap` was enough to halt a cluster ([W40](bugs/W40.md)), and so was IO that no guard saw ([W5](bugs/W5.md)).
A replay also took as long as the first run, which needed [spills](spilled-redo-logs.md) and three limits on input, and could still pass 30 s ([H38](bugs/H38.md)).

## The options

| | |
|---|---|
| Refuse each source, or make it deterministic | Not built. The list has no end, and Rust can stop neither a raw system call nor the use of an address. |
| Record, except under heavy load while a guard has seen nothing | Built, and kept in commit 62cdd45a. |
| **Record every epoch** | Built and chosen. |
| Append the cut beside the outputs, and hold only the replies | Not built. It would hide the added append. But an accepted cut could then lack its outputs, and an evicted worker's late append could complete it after a recovery had given it up. That needs a second kind of fencing. |

The second option recorded below 50,000 transactions a second, for all Python applications, while a checkpoint was late, and for good once any worker had a doubt. Workers voted on that in each step.
Its guard replaced 24 functions of the C library with weak symbols that counted calls, and counted hashers through the keys of `RandomState`. The allocator reads the clock, and had to be excused. The first eight runs of each function were made twice, and a difference was a doubt too.

It caught hashers, clocks, variables and files. Its own test showed the hole: a static that `main` fills from the process's surroundings is the same in every second run, and no guard watches `main`. That recovery halted.
Reading settings in `main` is ordinary Rust, and the halt would have come only at peak load, where nobody tests.

## Measured

A quiet machine with 32 cores ran 12 workers, the embedded log and a folder as the store. Each run took 6 s on a new cluster, the three took turns, and every run passed the checker.
The last two columns are one build, 62cdd45a, with its threshold at 50,000 and at infinity. Times are in ms.

| | cd38d0cb | only when needed | every epoch |
|---|---|---|---|
| `sale` at 250,000 a second, p50 | 9, 8, 9 | 8, 9, 8 | 14, 14, 13 |
| p99 | 53, 19, 18 | 17, 19, 17 | 31, 26, 24 |
| the workers' CPU time, s | 64.6, 63.7, 62.9 | 63.8, 63.9, 62.7 | 62.6, 63.3, 64.1 |
| MB that the log wrote | 230, 231, 231 | 231, 231, 232 | 427, 429, 435 |
| with 3 ms added to each sync, p50 | 16, 16, 16 | 16, 16, 16 | 29, 30, 29 |
| p99 | 29, 27, 28 | 28, 29, 28 | 42, 44, 42 |
| with a worker killed after 3 s, p99 | 39, 37, 39 | 43, 49, 38 | 48, 99, 101 |
| longest gap between commits | 49, 45, 73 | 77, 82, 68 | 75, 110, 117 |
| `all-buy` offered 800,000, thousands committed a second | 497, 495, 543 | 495, 566, 543 | 514, 498, 466 |
| longest gap between commits | 271, 61, 148 | 42, 64, 366 | 325, 368, 658 |

We had guessed three times the bytes. With zstd at level 1 it is 1.85 times. The CPU time does not rise, probably because epochs are fewer and nothing is copied to a backup.
The real cost is latency: one more append between an epoch's end and its cut, which was 5 ms here and 13 ms on the slow disk. A failover pauses about 35 ms longer than with the second option, we think because it reads from the log what it used to find in memory.
The median peak rate equals that of cd38d0cb, and is 8% below the second option's. The ranges overlap.

We did not measure Kafka or separate machines. An append took 26 to 104 ms there, and a loaded cluster must expect to pay that once more.

## The choice

Every epoch is recorded. A failure may cost time but never a right answer, and the second option kept that rule only for programs that a guard happens to understand.
The sale still meets its p99 of 50 ms on the slow disk. The rule can be told in a sentence, and tests at light load take the same path as the peak.

That deleted the guard, the vote, the redo logs that workers kept for each other, spills, and the search of every value for hash collections. There is no switch to turn it off.

## Two more things that such functions met

- A call that made a key from the system's clock had no reply after 120 s. Each run lacked the copy of an entity that no earlier run had named. Once a call has stalled four times, the serial lane now runs it twice on the same copies, and aborts it with `not_deterministic` if the keys differ.
- A `HashMap` that one function passed to another was refused as changed, because the check of its round trip hashed its parts in order. That hash now ignores order, which the type's own `==` judges.

The simulator's runs with poison always record. We first let half of them replay every epoch in every view, which no release has done, and seed 101202 then left a new call unanswered for 30 s while the poison killed ten workers.

## What is left

- Replay stays for the cuts of earlier releases. Half of the simulator's runs still make such cuts, since a replay also checks that the engine's heuristics change no outcome.
- The added append is [now gone](one-append.md) on the embedded log. The longer pause could be hidden by keeping outputs in memory too.
- A redo holds several copies of a round's outputs, so one very large output can still take a small worker past its memory limit ([H15](bugs/H15.md)).

## The independent check

**Can one transaction's parts come from different runs?** They can, but they always fit together. An entity's part counts only if it took the same arguments, made the same calls, emitted the same events and gave the same answers as the root's last run assumed.
So the parts make up a run that could have happened. To test that, 1,200 calls and their timers paid random sums among 30 accounts, in a `HashSet`'s order and with random aborts, while each of three workers was killed.
Every reply matched its event, and the events added up to every balance. So did 51,000 more such calls on the lone log, the replicated one and Kafka, while workers, coordinators and log replicas were killed or frozen.
Only state that functions share outside their arguments, as in a static, can still differ between the parts.

**Two more kinds of request never ended.** A call that read random entries of a large sorted map had no reply after 120 s, because only the keys of entities were compared. Reads were not compared at all.
Both now abort with `not_deterministic`. The comparison has a third run, whose result is ignored: a first run can teach the worker that a map is counted, and a deterministic call would then differ from itself.

Trims, purges, backups and a deposed writer's outputs were checked by reading the code, and showed no fault.

**Seed 101202.** The test was wrong. It replayed every epoch in every view, but this release replays only what an earlier one left, and only until its first checkpoint. With the same limits and every epoch recorded, 150 new seeds passed.
A poison request during that first recovery after an upgrade has no test of the 30 s limit.
