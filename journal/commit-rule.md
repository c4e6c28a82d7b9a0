# The commit rule: repair, then a serial phase

This describes the code up to cb628a7. See [bounded epochs](bounded-epochs.md) for what replaced it.

## The problem

Every sale credits the same promoter. Under Aria's rule one purchase wins each epoch and the rest
queue for the promoter's lock, two steps each, so the whole cluster sells as fast as two workers can
pass a message back and forth. [The baseline](baseline.md) has the figures.

## What we built

The algorithm is described in `crates/engine/src/commit/mod.rs`. Three things differ from the model
that suggested it, and each removed work.

**An unknown row is just a wrong guess.** A call whose result is not used does not fetch its entity.
The run assumes that the call returns without calling anything, and sends that as its trace. The
owner runs the function to check the trace, as it would anyway. So a purchase runs once, and its
debit, credit and ticket each run once, where they live. If the assumption was wrong (the fan is
broke, or the callee calls on) the owner sends the row, and the transaction runs again with it.
Because every run makes its calls in program order on one worker, overlapping them needs no protocol
of its own, and neither does re-entry.

**Running and checking share one pass, in order.** A transaction runs at the owner of its root and
reads that worker's entities as the transactions before it leave them. So all purchases of one floor
get the right ticket numbers in their first run, and a broke fan costs everyone behind him one more
run, not one more round each. The model needed 45 hops an epoch for `floor` and 146 for
`best-available`; the engine needs 7 steps and 12.

**The heuristics are free, because their choices are logged.** The outcome is the serial run in log
order, but for a list of exceptions that goes into the cut: see [the plan](plan.md). So a limit may be
a time, and a guess may come from whatever the worker happens to hold.

## Repair, a serial phase, or both

Commit 496918e has all three, chosen by the variable `REPAIR`: 0 sends everything that touches two
workers to the serial phase, 100000 repairs until nothing changes, and 10 is both. From
`cargo bench --bench engine` with 8 workers and 2,500 calls an epoch. Each cell is steps an epoch, and
runs of the whole transaction for each call. These counts do not depend on the machine.

| workload | serial phase alone | repair alone | both |
|---|---|---|---|
| `sale` | 7.0, 1.78 | 7.2, 1.01 | 7.2, 1.01 |
| `all-buy`, one promoter | 7.0, 2.00 | 7.0, 1.02 | 7.0, 1.02 |
| `floor` | 9.0, 2.99 | 7.0, 1.97 | 7.0, 1.99 |
| `best-available` | 11.0, 4.20 | 12.2, 2.33 | 12.4, 2.33 |
| `transfer`, Zipf 0.99, tight funds | 7.0, 1.80 | 9.4, 2.17 | 9.4, 2.17 |
| `relay`: one cent passed through 312 wallets | 7.0, 1.87 | **278.2**, 1.14 | 7.2, 1.02 |

The serial phase alone has few steps, but one worker does nearly everything. Its critical path was
two to six times as long (4.8 against 2.5 µs a call on `all-buy`, 7.6 against 1.2 with 1,000
promoters, 40 against 7.4 on `best-available`, on a busy machine), and more workers cannot shorten it.
Repair alone is as good as both on all of Larkspur's traffic, and unbounded on a serial chain. So we
keep both: the serial phase costs nothing until it is needed.

The `relay` row flatters the combination. Once the chain's head has withdrawn, those behind it find
empty wallets and abort, which is a valid order and ends the chain. The honest case is
`a.v = b.mix(a.v)`, 2,000 times over 12 entities, in `crates/epochwright/tests/hot_spots`. It
finishes in one epoch of at most 25 steps.

## When to give up on repair

| repair and drain steps | `best-available` | on one section | tight `transfer` |
|---|---|---|---|
| 10 and 6 | 12.4 steps, 0% serial | 10.9, 0% | 9.4, 0% |
| 6 and 4 | 18.2, 0.6% | 19.9, 5.3% | 9.6, 0.0% |
| 6 and 4, and every rerun withdraws | 16.8, 0.6% | 13.9, 5.3% | 11.3, 2.7% |

Giving up early costs more steps than it saves, because the serial phase must fetch again what repair
already had. We took 12 and 6. While draining, a rerun that changes nothing on other workers stays: a
transfer whose only change is the balance that it returns does not drag its wallet's whole queue along.

## Skewed transfers in large epochs

`transfer` with tight funds misses its target, and the profile shows why: as load grows so do epochs, and
repair's work grows faster than they do. So we tried the limits again, on 12 workers. Each cell is steps,
runs a call, and the critical path in µs a call, from single runs on a busy machine.

| repair and drain steps | 3,000 calls an epoch | 12,000 |
|---|---|---|
| 12 and 6 | 9.1, 2.3, 1.7 | 19.7, 4.2, 2.2 |
| 40 and 6 | 9.1, 2.3, 1.3 | 18.4, 4.2, 2.8 |
| 4 and 2 | 11.8, 2.4, 1.8 | 13.8, 3.9, 3.8 |
| serial phase alone | 7.0, 1.8, 2.8 | 7.0, 1.8, 2.3 |

At 12,000 the serial phase alone draws level, in a third of the steps. Switching to it when repair runs
long would probably help here, but `best-available` also runs long and is five times slower that way, so
the switch would have to compare measured times. That came later: see [gathering](gathering.md).

## Bounds

Repair ends after at most 18 steps, whatever the workload, because everything from the first unsettled
transaction on can be withdrawn at once: no earlier one depends on it. In the serial phase conflicts
cost nothing, since there is one thread. The only thing that a transaction can wait for there is a copy
of an entity, and it gets at least three rounds of those in each epoch. So, counted from its first cut:

- A transaction finishes in its first epoch if the keys that it touches are found within three rounds,
  however many others want the same entities.
- One that needs d dependent remote reads keeps its footprint from epoch to epoch, and finishes within
  about d / 3 epochs; on one machine a tenth of that, as the phase goes on for up to 5 ms. If its path
  keeps changing, its allowance doubles every 256 epochs, so it finishes in the end.
- One that only waits behind others, for an entity over its [ration](rations.md) or in the serial
  phase, finishes or gets `retry` within 128 epochs.

## Wrong guesses

- We expected skewed transfers with tight funds to need the serial phase every epoch, and planned a
  mode that would skip repair for them. They settle in 9 steps, so we dropped it. That
  holds only for epochs of this size: with 20,000 calls in an epoch they took 21 steps and 7 runs a call,
  and in the end we needed that mode after all.
- We expected to need Aria's trick of placing aborted transactions first. With bots on one seat the
  seat's owner runs them all in one pass anyway.
