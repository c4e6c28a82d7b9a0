# Forecasts: only the hot step is serial

## The problem

Two cases looked different, and had one cause.

- **Ticket numbers.** A cart takes a number from a pool, charges a card and issues that ticket. One card in twenty is declined, which shifts every later number. Six workers finished 22,000 a second, and 12,000 with the best seat from a sorted map.
- **A search.** Python fans walk 112 sections from the front until one has two seats. Of 2,500 a second, 630 finished, with a p99 of 26 s.

We thought that the search found one more section in each epoch, and planned to fetch what the function's last runs had needed. `engine-bench` showed that it finds its keys in time: 98% of calls took at most four epochs.
But all of them ended in the serial lane, after five to seven runs. A walk of 50 sections takes about 0.3 ms in Python, so that one core was full.

## Options

| option | |
|---|---|
| Leave the whole transaction in the serial lane | What we had. |
| Run the whole transaction at the hot entity's owner, and validate its other visits in parallel | Not built. It would be `numbers-at-pool` below, plus one run at the root. It needs a new kind of visit, for roots. The owner would run every walk, which at the end of the search is over a core. |
| The owner answers within the epoch, and roots go on | Not built. It adds two steps to every epoch of every other call, and two more for the declined cards. |
| The owner sends answers, and no rows | Not built. It would run each call twice, and a function that emits or calls on could not have one. |
| The owner forecasts each transaction's row. A transaction learns from a second run, on copies, whether it aborts | Built first, in 11a5ebf5. It takes three epochs and three runs. |
| **The same, but it learns that from probes in its first epoch** | Built. |

A forecast is only one more kind of predicted row, so the rules of validation did not change. One thing did: first runs see an owner's own entity as forecast, so such an epoch must make a pass.

## In the engine alone

    cargo run --release -p engine-bench -- time numbers,best-seats,search --workers 6 --epochs 60

An epoch has 600 calls. The searches need `--epochs 400`. The runs and epochs are counts for each call. The instructions and the times are from a build without link-time optimization, on a busy machine.

| workload | serial lane: runs, epochs | a second run | **probes** |
|---|--:|--:|--:|
| `numbers` | 4.9, 3.1 | 3.0, 3.0 | 2.0, 2.0 |
| `numbers-20-shows` | 4.8, 3.0 | 3.0, 3.0 | 2.0, 2.0 |
| `two-numbers`, from two hot entities | 5.8, 3.5 | 2.0, 2.0 | 2.0, 2.0 |
| `numbers-both-ways`, a quarter with the pool as root | 4.9, 3.1 | 12.2, 6.7 | 2.6, 2.2 |
| `best-seats` | 6.0, 3.5 | 3.0, 3.0 | 2.0, 2.0 |
| `search`, 60 calls an epoch and 252 seats a section | 5.7, 3.3 | 2.3, 2.3 | 2.1, 2.1 |
| `search-with-returns`, where one call in 100 gives a seat back | 5.6, 3.3 | 5.2, 3.7 | 2.6, 2.6 |
| `numbers-at-pool`, for comparison | 2.0, 2.0 | the same | the same |

The busiest worker of `numbers` had 3.1 times the mean worker's time in the serial lane, 3.8 times with the pool as root, and 1.4 times with forecasts. Probes add a fourth step to an epoch that has no other failures.
`numbers-both-ways` gained from another change: a call whose root is the hot entity now gets a forecast too.

**TPC-C and the shop gain nothing, and lose nothing.** Their counts are unchanged, as are those of `mixed`, `best-available` and the tight transfers. A warehouse's entities share a worker, and the shop's hot entity gives the same answer to all.
A call of the sale took 47,680 instructions with the first design, and 47,498 without it. That is 0.4% more, and it takes the same steps.

## On real processes

Six workers of a release build ran on a quiet machine of 32 cores, three times. Every answer was checked. "Before" is b852ea0f, from other runs on shared cores.
The purchases beside the Rust loads are 20,000 a second. Their p50 was 5 to 6 ms alone, and 6 to 7 beside 60,000 calls a second that conflict with nothing.

| offered a second | finished before | now | its p50 / p99, ms | the purchases' p50, ms |
|---|--:|--:|--:|--:|
| ticket numbers, 60,000 | 22,000 | all | 12 to 13 / 22 to 29 | 7, 8, 7 |
| best seats, 60,000 | 12,000 | 49,000, 52,000, 57,700 | 76 to 89 / 176 to 819 | 24, 26, 25 |
| ticket numbers in Python, 60,000 | | 39,500, 45,400, 41,200 | 73 to 82 / 186 to 193 | |
| the search in Python, 2,500 | 630 | all | 13 to 15 / 679, 611, 83 | |

So the numbers meet their target, which was 60,000 with the purchases' p50 at most doubled. **The best seats miss it, and the search missed its p99 of 250 ms in two runs of three.**
We infer that the search runs short of CPU time in its last seconds, when each call walks 100 sections twice. A run that ended at 80 sections had a p99 of 59 ms.

Two later changes aim at those misses, and are not in the table. A pop from the front of a sorted map no longer compares keys on its way down. And the choice of a Python call's route, which was about a fifth of the search's profile, is now native.
With both, one run of the search on a busy machine, without link-time optimization, answered every call with a p50 of 12 ms and a p99 of 60. The critical path of `best-seats` is still twice that of `numbers`.

## Testing

`RandomApplication::with_allocators` runs against the oracle and a replay on 500 seeds, and in the simulator with faults and handovers. One conflict is enough for a forecast there.
The oracle finds all four planted bugs, and the simulator three. It misses the epoch that ends without a pass.

## An independent check

It ran on 60f9eb31, with Python on two to four workers of a busy machine. Its own model ran every call and read again in order of position, and compared the replies, the last state, the events and the timers.
**No reply was wrong, and every call was answered,** in about 450,000 replies. With one call left out of its record, the model failed as it should.

| | tried |
|---|---|
| The hot function | It pops from a sorted map, changes an index or a unique value, sets timers, emits, adds, deletes its entity, aborts or raises. It reads the time, the caller or a random number. It has a large field, is slow, loops, or calls on. |
| Its callers | Declined cards, aborts that depend on the number, refunds, sections of seven seats, two hot entities in either order, timers, and calls whose root is the hot entity. |
| Faults | Each worker killed, workers frozen or stopped, upgrades, and crashes of the whole cluster. Also with 64 KiB of memory for rows. |

The recipe gave 12,000 seats in exact order, in at most three epochs, and 47 of them in the serial lane. The simulator passed 100 seeds with forecasts in each of its runs with timers, events, deletions, disks and reads.

- **A rest covers all entities of a function.** One pool whose purchases abort by their number sent 70% of the calls to the serial lane, although half were for another pool.
- **A ticket that is named after its number and sets a unique field** put 60% of the purchases in the serial lane, and the slowest took 13 epochs. An ordinary index costs nothing like that, nor does a unique field of the pool. We did not trace it.
- **With seven seats a section,** the slowest search took 20 epochs.
- **Forecasts had taken bit 22 of the simulator's seeds.** Four recorded seeds have that bit, and so no longer ran the applications on which they were found. They do again, and pass.
- **A call of the sale takes 1.0% more instructions** than at 69176eea: 31,250 against 30,934, by `engine-bench count sale` in release builds. That is for all changes up to ab8d8c86 together. Its messages have the same 315 bytes, and its epochs three steps.

## What went wrong

- **Probes ran on the rows that the pass had left.** A ticket that had just been issued then made the probe abort, the forecasts went wrong, and that kept itself going: 77% of calls ended in the serial lane. Probes now see the epoch's first rows.
- **A change of price made the shop's `terms` an allocator,** since a purchase uses its answer and writes the same show. `shop-repriced` went from 1.07 epochs a call to 2.02. A visit now counts only if it changes what its answer has read.
- **Other runs must not get the row that the epoch found.** They would go on with a number that has just been given out, and a search would queue at a section that is promised to others.

## What stands in the way

- **A sorted map costs its owner twice.** It pops each entry for the forecast, and again to validate it, and each pop copies a path of the tree. In `best-seats` that raises the critical path from 7.3 to 12.4 µs a call. A pass that changed rows in place would have to give up the versions on which later passes rely.
- **Forecasts serve one section in each epoch.** The calls that find it full ask for the next. With 48 seats a section and 60 calls an epoch, 93% of `search` falls back to the serial lane, and the slowest call takes 12 epochs where it took 6. The owner would need each call's whole path, and the rows along it.
- **One transaction that does something else fails all after it.** A seat that comes back to an earlier section does that. With one return in 100 calls the slowest call takes eight epochs, and none falls back. We did not try more.
- **A search is still quadratic.** Each call walks all the full sections twice.
- **[A linked list](bugs/B2.md) gains nothing,** since its hot function needs another entity's result.
