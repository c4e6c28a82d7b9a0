# Epochs without an opening

With [marks](marks.md) a purchase took four steps: route, run, validate, close. The first only took calls from whichever worker had read them to their roots, and a step costs the same however little it does.
That entry counts the designs. Only calls that enter at their root's machine save the step for the call as well as for the epoch. [The commit protocol](../docs/internals/commit.md#the-opening) has the rules.

## What it gains by itself

A quiet machine of 32 cores, with 12 workers in four groups that each had a hub, two gateways, three replicas of the log and a folder as the store. One build ran with and without the gateways' routing, in three turns of 5 s.
"Slow" is `--step-delay 5ms`, and 3 ms more for each sync. Every run passed its check.

| calls a second | | steps, with an opening and without | p50 with, ms | without | p99 with | without |
|---|---|--:|--:|--:|--:|--:|
| `sale`, 250,000 | slow | 4, 3 | 78, 81, 81 | **60, 63, 60** | 117, 122, 127 | **92, 101, 100** |
| `sale`, 250,000 | | 4, 3 | 13.8, 16.2, 13.4 | **13.7, 12.4, 12.2** | 27, 31, 25 | **23, 22, 22** |
| `floor`, 100,000 | slow | 3, 2 | 72, 74, 69 | **52, 62, 52** | 119, 112, 111 | **87, 113, 89** |
| `best-available`, 30,000 | slow | 4, 4 | 91, 89, 90 | 86, 87, 86 | 130, 125, 125 | 121, 121, 118 |

At least 98% of the sale's epochs had at most three steps. In the same turns b852ea0f had a p50 of 96, 96 and 92 ms in the first row, so the two changes together give 0.63 times that.
The engine's instructions for a call of the sale fell from 46,427 to 45,754, in a build without link-time optimization.

## The choices

- **A hand-out of its own, within each machine.** The hub could put the next epoch's calls in the last hop of the closing step instead. But it would have to take input before it knows that the step is the last, and hubs would have to be the readers.
  A hand-out is the usual exchange without its hops across the network, so readers, overload control and the cut's account of its input did not change. It costs two local wake-ups. We did not build the other.
- **One rule for all that the opening settled:** an epoch without one runs on what was announced in the epoch before. That covers the time, the seed and the grants of escrow, and every unusual condition asks for an opening.
- **A call in the wrong shard waits there.** Deferring it would be simpler. But a cut would then admit a call that has never run, and [screening cannot catch that](bugs/H23.md#what-came-before). The reader hashes each root once more for this.
- **An append keeps its place in the gateway.** It is still made in one shard's name, at most one for each, and only its records are divided. A gateway divides nothing while a shard is unhealthy, since every append would have a record for that shard.
  Nor does it with a single replica, which would sync each shard's file.
- **A root keeps only one kind of deferred call:** one that first aborted without visits, and needed them in a later pass. That is the sale's second buyer of a seat whose first is broke. Calls behind an abort in a chain need copies, or each epoch would finish only a few.

## What went wrong on the way

- The simulator's usual runs hardly reach the new path: 712 times in 245,000 epochs, since their clients wait for replies. `--streams` sends steadily, and reaches it about 24 times a seed.
  Its first form also drew epochs of one record, which its hundreds of clients swamped with repeats. It now leaves that setting alone.
- The simulator demands that an epoch's time is at most a second older than the moment at which its last worker began it. Without an opening the others may have run before a paused worker begins, and that worker then gives no input.
  So the check now counts, in such an epoch, only the workers that give input. It is unchanged for all other epochs.
- A cut must have the record of the vote that gave its epoch the time, not that of the vote taken during it. Otherwise it could say that the time stood still in an epoch that ran timers.

## More machines than shards

A log has 8 shards unless it was made with more. With more machines than that, or nine workers on one machine, some machine read no shard and every epoch had an opening.

| option | |
|---|---|
| Let the number of shards grow | Not built. That number is in the log's identity, its folders, the replicas' greeting, moves, backups and each cut. Every shard also divides the quota and the room for previews, and with teams the owners are now four machines and now twelve. |
| A hand-out that also reaches a neighbouring machine | Not built. It is no barrier, but it crosses the network, which is most of a step. |
| **Several readers for a shard** | Built. The log and its formats do not change, so it serves the logs of b852ea0f too. It follows each view. |

A record names no reader. Its first call's root decides, so a gateway with an old view cannot leave a record that nobody takes. A cut keeps one end for each shard, the lowest of its readers'. A replay takes all of a shard's records from its own reader.
The price is that the log sends a shard to each of its readers: 1.7 times the input for 12 machines, and four times for 32. Beyond that there are no extra readers.

Two things followed from that lowest end. It can pass a record in a cut that has no input, so a new view must drop what lies before it. And a reader that has only passed others' records must start an epoch, or a purge would wait for the next idle one.

Workers conclude from the log's address whether it has replicas. One that is given only the leader's address, which the documents do not allow, would not start its extra reader. Calls for its machine would then get no answer.

## Against b852ea0f, and each change by itself

A quiet machine of 32 cores had release builds, 12 workers, two gateways, three replicas of the log and a folder as the store. The two builds took turns three times, with runs of 2 to 4 s.
Commit a2986bc5 switches each change, and has the scripts. It does not have the later changes to the log. "Hubs" is four groups of three workers, and "slow" is that with `--step-delay 5ms` and 3 ms more for each sync.
The new build had the wider spacing, which we then dropped, except where a row says otherwise. In the sale, 97 to 100% of its epochs had at most three steps.

| p50 / p99, ms | b852ea0f | new |
|---|--:|--:|
| `sale`, 250,000 a second, no hubs | 16.0 / 50, 10.7 / 17, 10.5 / 20 | 10.1 / 18, 9.9 / 17, 10.2 / 20 |
| the same, with the spacing that we kept | | 9.9 / 18, 10.0 / 18, 10.0 / 20 |
| the same, without extra readers, so with four steps | | 9.2 / 22, 10.4 / 17, 9.5 / 17 |
| `sale`, hubs | 14.7 / 30, 11.3 / 20, 12.3 / 28 | 10.6 / 17, 13.7 / 27, 10.0 / 16 |
| `sale`, slow | 98 / 156, 94 / 145, 96 / 151 | 62 / 93, 61 / 97, 60 / 92 |
| **the same, with the spacing that we kept** | | **58 / 94, 59 / 101, 57 / 88** |
| `all-buy`, 600,000, hubs | 142 / 470, 27 / 52, 30 / 68 | 106 / 250, 35 / 81, 29 / 53 |
| the same, without routing | | 51 / 714, 65 / 159, 31 / 86 |
| `floor`, 200,000, hubs | 166 / 2,195†, 120 / 490, 163 / 2,300† | 77 / 167, 172 / 3,123†, 78 / 182 |
| the same, without routing | | 53 / 99, 170 / 3,183†, 85 / 917† |
| the same, with equal quotas | | 76 / 354, 183 / 3,297†, 75 / 164 |
| `floor`, 150,000, slow | 192 / 1,982†, 146 / 247, 204 / 1,993† | 117 / 196, 121 / 656, 104 / 171 |
| the same, with equal quotas | | 136 / 741, 96 / 348, 136 / 385 |
| p99 of timers' lateness, 20,000 a second, slow | 242, 197, 206 | 144, 144, 156 |
| the same, without routing | | 175, 169, 155 |

† Some calls were refused. The host took most time in the first turn of the old build and the second of the new.

- **With slow steps the p50 is 0.61 times the old one,** against a target of 0.6.
- **On one quiet machine the third step gains nothing.** A step takes half a millisecond there, and routing's records cost as much. Extra readers pay only where steps are slow.
- **The p99 there is 17 to 20 ms, against a target of 15.** The slowest 1% of calls spent 7.6 to 12 ms waiting for their cut, 2.5 to 3.9 in all their steps, and up to 1.7 in the load generator.
- **The way in is short.** With b852ea0f it took 1.6 ms in the two quiet turns: 0.3 in the gateway, 0.2 until the append and 1.1 to the reader. The 3.5 ms that we had [seen before](way-in-and-out.md#what-is-left) were with slow syncs. The wider spacing had added 0.7.
- **A hot root's readers now get at least their recent part of the quota.** With an eighth each, they fell behind for three epochs, caught up, and fell behind again. A unit test shows that. The runs above lean the same way, but are too noisy to prove it.
- **Timers are not later,** although an epoch's time is one epoch older.
- **The peak and overload at one root are no worse** with routing than without.

With one replica of the log, as `up` has by default, we also tried to divide appends:

| p50 / p99, ms | b852ea0f | **whole appends** | divided |
|---|--:|--:|--:|
| `sale`, 250,000, 12 workers | 10.1 / 16, 10.3 / 16, 10.2 / 15 | 9.1 / 16, 8.4 / 19, 8.9 / 16 | 9.9 / 22, 10.3 / 19, 10.4 / 20 |
| the Python sale, 200,000, 20 workers | 24 / 51, 25 / 52, 25 / 50 | 15 / 36, 15 / 23, 15 / 25 | 18 / 28, 19 / 30, 18 / 28 |
| the shop, 15,000, 20 workers | 25 / 152, 22 / 149, 23 / 236 | 17 / 97, 17 / 128, 19 / 129 | 20 / 98, 22 / 144, 22 / 93 |
| TPC-C, commits a second of 20,000 calls | 19,743, 19,761, 19,757 | 19,779, 19,751, 19,758 | 19,753, 19,773, 19,759 |

Dividing lost, since each shard is synced by itself. So a lone log keeps its opening, and has no extra readers. Our script cut off TPC-C's latencies, so that row shows only that it kept up.

### Where routing does not pay

**When CPU time is short, it loses.** Eight workers in four groups, three replicas, two gateways and the load shared three cores of a busy machine, in a development build, at 40,000 calls a second.
The p50 was 95, 102, 77 and 65 ms with routing, and 82, 67, 55 and 59 without. Each append is four records, with a preview and a read of the log for each. Nothing turns routing off in that case.

**On ten or eleven virtual machines it gained nothing.** Switched within one run, the p50 without it was 1.6 ± 2.1% lower. The first step took 9.1 ms, of which the hand-out and the run took 3.8. Previews were 13,700 packets a second, and reads of shards 8,800.
On four machines with noisy hosts, neither routing nor any of the three changes below showed beyond an error of 3.8%. So we have seen the third step pay only where a step's time is delay, and not CPU time.

## What did not make a step cheaper

On quiet virtual machines a step took 2.7 ms. A frame spent 0.85 to 1.4 ms on the wire, and a machine took 0.9 ms from its last frame in to its next frame out. That is two wake-ups, and an engine's wake-up cost about 0.3 ms of CPU time there.
We built three changes, and dropped them all. The figures for virtual machines are the change in the p50 without each, on ten or eleven machines.

| change | one machine: p50 with, and without | virtual machines |
|---|--:|--:|
| Space an append by the square root of its records | slow: 61 and 58 ms | +1.3 ± 2.1% |
| Feed standbys only once the next epoch's first step has left | hubs: 10.6, 13.7, 10.0 and 9.9, 13.1, 11.0 | +1.1 ± 2.1% |
| Do not wake a hub for a spoke's replies | hubs: the same, and 10.2, 10.2, 10.3 | +0.5 ± 2.1% |

We only counted these:

- **A route of two hops, without hubs,** saves one wake-up in a step. But four machines of eight workers would send 96 frames across the network where they send 12, at 0.5 ms of CPU time each. That is 1.5 ms on every core.
- **Hubs as the readers** would save one wake-up in an epoch, and add the reading of all input to the busiest thread. The hand-out's first hop also brings the spokes' reports before the hub runs its calls, so a report no longer waits behind that step.
- **Encoding a summary once** saves ten encodings of a kilobyte or two in a step. We did not time it.

A gateway that cannot reach a worker now asks one that it does reach to relay. It used to guess, and waited for two timeouts after each wrong guess. We did not time that again.

## What has been tested

- The simulator's suite, with its slow tests, and 200 seeds of `--streams` with more machines than shards. The engine passed 800 random applications without openings, against the serial oracle and a replay.
- All eleven planted bugs in openings, hand-outs and extra readers were found.
- On real processes: chaos, the sale through crashes of everything, moves, purges, timers, TPC-C with a killed worker, and the folders of earlier releases. Those have at most eight workers. Extra readers passed one run of `chaos --replicated --workers 12`, of 40 s.
- One build with extra readers failed seed 484 of `--additions`. A clock jumped 23 ms after the operator's confirmation, in a view of one worker. That is [W134](bugs/W134.md), which any change of timing can bring to any seed.

## What remains

1. **Routing's messages.** A gateway sends a preview to each machine many times in an epoch, and only those just before its start are of use. The log could also send a reader the offsets alone, once in an epoch. Until then routing loses where CPU time is short.
2. **A step's two wake-ups** inside each machine.
3. **Clusters with IDs of b852ea0f** keep five steps. [The entry on marks](marks.md#can-the-step-for-old-ids-end) says why.
