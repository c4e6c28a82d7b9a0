# Bounded epochs: hard transactions pay for themselves

## The problem

A step costs half a millisecond on one machine and 4 to 8 ms between machines, and every call waits for
every step. [The first commit rule](commit-rule.md) finished nearly every transaction in its first epoch,
and took as many steps as the hardest one needed: 6 for the sale, 11 for `best-available`, 24 for `mixed`.
On 96 workers, 1,000 `mixed` calls a second raised a sale's p99 from about 230 ms to about 580.

## Options

1. **Cut the old rule short at six steps.** Repair could only stop by withdrawing everything from the first
   unsettled transaction on. Beside `mixed` that is nearly all of the sale, in nearly every epoch. Not built.
2. **Aria's rule, with additions that commute.** It always ends in a fixed number of steps. But it needs to
   know that a credit is an addition, and a hot entity that checks a limit first would be serial again. Not built.
3. **Only ever remove transactions, and let the rest wait for the next epoch.** Built, in 03186eb. It replaces
   repair's corrections and retractions, the serial phase, gathering and the crowd pass.

The essay in `crates/engine/src/commit/mod.rs` describes it, and `crates/engine/tests/transcripts` shows it
step by step. Four changes take the sale from six steps to four, or three if nobody is broke:

- A call goes to its root and to its ID's owner at once. A repeat is cancelled in the next step's summary.
- A failed visit is announced to everyone. A round of checks is one step, where it was two.
- An owner that finds an abort tells the root the error, so a broke fan needs no second run.
- The next buyer is deferred. Deferred calls are now in the redo log, so a redo can end on any epoch.

Copies for a deferred transaction are asked for in one epoch's last step, and sent in the next one's first.
So they cost no step, and they are exact. That is why the serial lane comes *first* in the order: it needs
nothing from the other lanes, and runs in the same steps as they do.

## Ending in time

Removing one transaction can fail another, for ever. Nothing can prove that a black box stands for every
subset of the visits before it. So the bound has three layers, and only the last is a guarantee.

- **Chains.** The commonest dependency is a shared root. Each visit names its chain, so everyone can drop a
  failed transaction's followers at once.
- **Strict functions.** A function that has failed late gets Aria's rule for a while, with a backoff.
- **The last pass.** In step 7 everything from the first failure on is deferred. It was reached 12 times in
  the engine's 2,100 random applications.

An old transaction may exceed the bound: the serial lane waits for its copies, two steps a round. Without
that, one whose keys change in every epoch would never finish.

## Results in the engine alone

From `cargo bench --bench engine`. These are counts, so they do not depend on the machine. The first figure
in each cell is cb628a7's, which finished every call in one epoch.

| workload, workers, calls an epoch | steps | epochs of at most 4 steps | epochs a call | calls within 4 epochs | runs a call |
|---|---|---|---|---|---|
| `sale`, 8, 2,000 | 6.1, **4.0** | 100% | 1.00 | 100% | 1.01, 1.00 |
| `floor` with broke fans, 8, 2,000 | 6.0, **4.0** | 100% | 1.97 | 100% | 1.97, 1.98 |
| `transfer`, ample funds, 8, 2,000 | 4.0, **3.0** | 100% | 1.00 | 100% | 1.53, 1.54 |
| `transfer`, tight funds, 8, 2,000 | 6.1, **4.1** | 96% | 1.43 | 100% | 1.66, 1.97 |
| `best-available` with broke fans, 96, 700 (old: 8, 2,000) | 11.0, **4.0** | 100% | 2.09 | 100% | 2.28, 2.19 |
| `mixed`, 96, 500 | 23.9, **4.2** | 90% | 1.44 | 100.00% | 2.74, 1.96 |

## The policy, and four wrong guesses

The protocol passed the oracle at the first attempt. The policy took five. Each version differed by a few lines
of `policy.rs`, and the losers were not committed.

| version | `best-available`: steps, epochs, serial | `mixed`: steps, within 4 epochs |
|---|---|---|
| any two setbacks lead to the serial lane | 7.6, 4.8, 95% | 4.3, 99.62% |
| only a chain's head has a setback | 7.2, 3.8, 66% | 4.8, 99.47% |
| and a run that aborts belongs to its root's chain | **4.0, 2.1, 0%** | 5.3, 98.74% |
| a conflict with copies takes its chain along; calls follow a lent root | 4.0, 2.1, 0% | 4.7, 99.99% |
| and a second look in the same epoch | 4.0, 2.1, 0% | **4.2, 100.00%** |

The first row's `best-available` had 8 workers and 2,000 calls an epoch, and the others 96 and 700.

- **We thought that the serial lane was a safe place for anything.** For a queue it is a trap. The lane changes
  the root, so new calls there scout from a stale cursor, fail, and follow it. One broke fan was enough to take a
  section there for good, at four times the runs. Now being behind an abort is no setback. And where a real
  conflict does take a root there, new calls stay behind for 8 epochs in 56, so that the lane can let go.
- **We put a transaction in a chain only if it wrote the root.** One that aborts writes nothing, but has read the
  cursor. It failed late, made its function strict, and sprang the same trap.
- **We thought that more rounds would help `mixed`.** They made it worse in both columns. What its tail lacked was
  not time but company: half a queue in one lane and half in the other.
- **We applied strictness in every pass.** In the second it only announces visits that would have stood. Tight
  transfers went from 4.9 steps to 4.1 without it.

## What it costs

- A transaction that uses a remote result takes at least two epochs. To soften that on one machine, the next epoch
  does not wait for the log's pace when over 0.5% of calls were deferred. A copy that several calls read is renewed
  unasked, so reading a price list costs nothing after the first epoch.
- A chain of dependent reads finds two keys an epoch. On one machine the old serial phase found about 30.
- A repeat runs once for nothing. A call that was set aside would kill a worker each time that it was sent again,
  so the control log now remembers the last 1,024 of those for good.
- A replay scouts for deferred calls as the first run did, so that it has the same copies. Under another placement
  it may still have to hand the rest of an epoch to one worker.
- Transactions that really conflict run on one worker, whether or not they conflict with each other. [TPC-C](tpcc.md) changed that.

## End to end

[The figures](earlier-figures-at-scale.md#bounded-epochs-against-the-version-before) on 96 workers showed three things that the engine's benchmark had not.

- **The real `mixed` has profiles.** A report that read a wallet's long field needed one more epoch for it, and again whenever
  its length changed. Only 99.59% of calls finished within four epochs. An entity whose large values come to 4 KiB or less is
  now lent whole, which gave 99.96%.
- **On one machine, fewer steps gained nothing.** Before [previews](previews.md), 9690e8b was slower than cb628a7 in three rounds:
  the sale's p99 was 56 to 64 ms against 50, and `all-buy`'s 59 to 92 against 50 to 59. The engine's critical path was the same
  as before, and that commit also has keyed hashes, separate stacks and the latency histograms, so we do not know which to blame.
  With previews, [every load's median p50 is lower](earlier-figures.md#bounded-epochs-in-turns-with-cb628a7) than cb628a7's.
- **The steps are now only a third of a call.** The sale takes 0.7 of its old time, where the aim was 0.6. The next gains are
  in the log: a preview waits about 3 ms for its record to be formed, and one stalled append holds a whole epoch's replies.
