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
  Nor does it with a single replica, which would sync each shard's file. We did not measure that.
- **A root keeps only one kind of deferred call:** one that first aborted without visits, and needed them in a later pass. That is the sale's second buyer of a seat whose first is broke. Calls behind an abort in a chain need copies, or each epoch would finish only a few.

## What went wrong on the way

- The simulator's usual runs hardly reach the new path: 712 times in 245,000 epochs, since their clients wait for replies. `--streams` sends steadily, and reaches it about 24 times a seed.
  Its first form also drew epochs of one record, which its hundreds of clients swamped with repeats. It now leaves that setting alone.
- The simulator demands that an epoch's time is at most a second older than the moment at which its last worker began it. Without an opening the others may have run before a paused worker begins, and that worker then gives no input.
  So the check now counts, in such an epoch, only the workers that give input. It is unchanged for all other epochs.
- A cut must have the record of the vote that gave its epoch the time, not that of the vote taken during it. Otherwise it could say that the time stood still in an epoch that ran timers.
- On a machine with a load of 100, three of four short runs with routing had a p99 of 0.8 to 5 s, against 0.2 to 0.4 s without. In the one of those that we looked into, the log and the load generator were starved too.
  The quiet machine showed nothing like it. Routing sends a preview and a record for each machine where there was one, so it may really do worse when the CPU is short. **That is not settled.**

## What has been tested

- The simulator passed 600 seeds of `--streams`, 1,500 of `--mixed`, and 100 to 200 each of `--owners`, `--parts`, `--standbys` and `--full-stops`. That was before replies went by way of hubs, and before
  `--streams` froze the whole cluster once in each run. Since then only 64 seeds of it, half with handovers, and 48 usual ones have run.
- The engine passed 800 random applications without openings, against the serial oracle and a replay. The unit tests of the exchange and of the gateway's routing pass.
- Five transcripts in `crates/cluster/tests/worker` now have an empty epoch after one that finished several calls. Only two of them were read again.
- Of seven planted bugs, four were found. `--streams` missed two in 300 seeds. One was an old vote on the time, which is why it now has that freeze. The other loses a hand-out's frames, and is now left to the exchange's property test.
  **Neither has been planted again since,** and the seventh, about the serial lane, not at all.
- The lints have not passed to their end. They stopped at a test in `testing/apps/chains` that lacked two new fields, which it now has.

## What remains

First run `cargo xtask mutants --only openings` and `--only hand-outs`, and the lints. Record the protocol again after a rebase. The benchmark's variable for the steps is in commit a7edb1ff.

1. **Run it on separate machines,** where each message costs about 0.5 ms of CPU time. A gateway sends as many times more previews as there are machines. If that shows, space divided appends further apart in `Shards::spaced_until`.
2. **Run the tests on real processes.** Only the benchmarks above and the simulator have used this path. The tests with three replicas, `chaos`, TPC-C and the Python sale have not.
   All input now goes through `Log::append_to_shards`, also with one replica, so the tests of stored data and of full disks matter too.
3. **Try the peak, and overload at one root.** A hot root's calls now all wait in its machine's shards. A shard has an eighth of the room for previews and of an epoch's bytes, and of its quota until it has had a backlog for three epochs.
4. **More machines than shards.** A log has 8 unless it was made with `--shards`, and the number cannot grow. With more owners' machines every epoch has an opening, as before. On one machine without hubs, that is from 9 workers on, so `up --workers 12` gains nothing yet.
   `shard_reader` spreads shards over workers, so a machine with few workers can also be left without one.
5. **The time is an epoch older,** so timers run about that much later by the wall clock. A vote in the last step would mend that, at 20 bytes for each worker in every summary. We did not measure timers' lateness.
6. **A new kind of entry in the log's journal** comes with `append_to_shards`. Say so in the changelog when this is merged.
