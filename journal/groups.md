# Groups: visits that stand without being run

## The problem

The promoter's owner ran every credit, at 0.6 to 0.9 µs each, while all other workers waited. [Checking them in one
pass](crowds.md) had saved a tenth. An entity that every call reads and none writes had the same cost, and an independent
check found its owner four times as busy as the rest.

## Options

| | the owner's cost for each credit | |
|---|---|---|
| decode the entity once for each pass | most of today's, since the JSON, the stack and the bookkeeping stay | A type that does not survive encoding exactly would behave differently by placement. Not built |
| send each visit's additions in place of its trace | about 0.1 µs, by our estimate from the profile: it is still decoded, sorted and filed | That is as much as all of a worker's other work on 96 workers. Kept only for the owner's own visits |
| the sender sends one sum | none | A failure, a reader in the middle or an overflow would each need a step to take the sum apart. Not built |
| **the sender packs its visits, with their amounts in columns** | a few short loops over 28 bytes | Built, in 8d7b296 |

We built only the last, so the other rows are estimates. The essay in `crates/engine/src/commit/groups.rs` describes it, and the
transcripts `additions` and `shared_read` show it.

- **The application gives no hints.** The macro has `self.f += n` try `Scope::add` first, if the field is an integer that the
  function has not read. The plain operator stays behind it, so an overflow is always the application's own, with its own
  overflow checks. The oracle and an owner's checks never take the short cut, so the tests compare it with plain arithmetic.
- **The sender runs the function, without its entity.** If the function reads after all, it is stopped, and is tried less and
  less often. Stopping it unwinds, which is too slow to do for every debit.
- **Nothing rests on commuting.** Amounts reach the row before any ordinary visit that follows them in the order.
- **One rule covers reads too.** A group stands while the fields that it read are unchanged and its sums have room. That is
  by field, so adding to a warehouse's takings does not disturb the readers of its tax rate.
- **Traces still travel.** We first meant to leave them out, and to defer a transaction whose sum did not fit. Unpacking needs
  no new kind of failure, no step and nothing new in a replay. The price is that a visit is no smaller on the network.

## What we had missed

- `gate.require_open()?` reads a hot entity and uses no result, so its caller never asks for a copy, and cannot know what it
  reads. Now an owner lends an entity unasked if it had 64 visits and no write (556f0d0). After that the callers renew it.
- The last pass must run nothing, and knows that by a row's number. Sums that were made again in each pass would get new
  numbers, so a pass reuses the number that it found before.
- Postponing a hot entity caused a second pass, which counted as a failure, so the next epoch postponed again, for ever. Only
  real failures count now.

Of twelve planted bugs, a thousand new random applications found eleven. A transcript finds the one about numbers.

## Results

`cargo bench --bench engine -- WORKERS CALLS all-buy,all-buy-1000,price-list,price-list-unheard`, on a machine with a load average
of 50 to 110. Its speed changed between workloads, so these are ratios within each run. The critical path is given as a multiple of
the mean worker's time, and so is the busiest worker's time, in brackets.

| workers, calls an epoch | one promoter | 1,000 promoters | a price list that every call reads | the same, using no result |
|---|--:|--:|--:|--:|
| before: 16, 5,000 | 2.21 | 1.69 | | |
| 16, 5,000 | 1.51 (1.26) | 1.37 (1.16) | 1.34 (1.17) | 1.30 (1.15) |
| 8, 2,000 | 1.32 (1.16) | 1.21 (1.07) | 1.23 (1.07) | 1.23 (1.07) |
| 96, 10,000 | 4.0 (3.1) | 3.2 (2.9) | 3.3 (3.1) | 3.5 (3.2) |

On 8 and 16 workers one promoter lengthens the critical path by about 10%, where it was 31%. On 96 it is still 26%, or about 0.06 µs a
credit. The busiest of 96 is probably one of the benchmark's eight readers, since it is as busy with no hot entity. Owners run 1.87
visits for each purchase, where they ran 2.88, and none for the price list.

End to end the promoter no longer shows. We offered 16 workers 800,000 `all-buy` calls a second for 7 s, on one 32-core VM with
Kafka and Ceph, in turns. These are the mean commits a second:

| | round 1 | 2 | 3 |
|---|--:|--:|--:|
| one promoter | 450,000 | 512,000 | 621,000 |
| 1,000 promoters | 517,000 | 367,000 | 592,000 |
| cb628a7, one promoter | 474,000 | | 506,000 |

The host took processors away in the first two rounds, and least in the third. So the noise is wider than the 10% that we aimed
for, and **1,000,000 is missed by far**. The whole machine is now the limit: see [the CPU time of a call](cpu-per-call.md).

## What is left

[Predictions](predictions.md) later added Python's additions, entries of sorted maps, and copies that are kept.

- Python's `self.balance += n` is a read and then a write, so its owner still runs each one. Its reads do travel in groups.
- An addition inside a field, such as `self.totals.sales += 1`, reads that field.
- A counter near the end of its range is run visit by visit. So is an unsigned one that is lower than all of an epoch's
  subtractions together.
