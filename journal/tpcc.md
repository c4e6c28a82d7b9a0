# TPC-C: dividing the serial lane

## The problem

[TPC-C](../examples/tpcc) is the opposite of the ticket sale. A NewOrder uses the results of about 22 entities, and changes
half of them. Three of the five transactions learn keys from results, and two learn them from a counter that keeps moving.
[Bounded epochs](bounded-epochs.md) had never met it.

The tables give counts from `cargo bench -p tpcc --bench engine` with 8 workers. Conflicts depend on the calls that each warehouse has in
an epoch, so 10 warehouses with 120 calls stand for 100 with 1,200. Each cell is steps an epoch, runs a call, and the share of calls that
finish in the serial lane. The machine was busy, and a preempted run spends a time budget, so we stopped the clock from the fourth row on.

| version | 1 warehouse, 150 calls | 1 warehouse, 600 | 10 warehouses, 120 | 10 warehouses, 500 |
|---|---|---|---|---|
| at first (4168f40) | 8.5, 7.0, 97% | 8.0, 6.7, 99% | 7.0, 5.4, 88% | 9.5, 6.5, 92% |
| longer guesses (4462fdd) | 7.7, 6.6, 97% | 6.5, 6.2, 99% | 6.9, 5.3, 87% | 8.8, 6.3, 92% |
| a second look at the epoch's end | 6.6, 6.4, 97% | 9.0, 7.6, 99% | 6.6, 5.8, 86% | 9.5, 7.1, 92% |
| and new calls scout for the lane (ad8318d) | 4.0, 4.1, 98% | 4.0, 3.9, 99% | 5.5, 4.2, 71% | 6.9, 5.5, 96% |
| design 1: retry at the root (6381b55) | 6.0, 7.5, 82% | 6.0, 7.5, 89% | **4.0, 3.3, 0%** | 9.0, 8.1, 60% |
| design 2: divide the lane (3165bd2) | **4.0, 4.0, 98%** | **4.0, 3.9, 99%** | 4.2, 3.7, 70% | **4.1, 4.1, 96%** |

At first one worker ran nine calls in ten, however many warehouses there were. One conflict takes a district to the serial lane, its next
calls follow it there, and they borrow more districts. The slowest worker's time was 65 to 73% of all eight workers' time.

## Two designs

**1. Stay out of the lane.** A transaction retries at its root until it has conflicted three times, and nobody follows a root. With 12 calls
for each warehouse this is the best row. With 50 it collapses, because a retry conflicts with the next epoch's retries: two calls in three
took over four epochs. Epochs grow exactly when the cluster is behind, so it would never recover. It also took `mixed` from 4.5 steps to 6.3.

**2. Divide the lane**, which we kept. Each deferred transaction's footprint goes to every worker as four bytes an entity, with a bit for
"may write". All find the same connected components, and deal them out by size. That is 1% of the profile with 8 workers, and costs no step. Warehouses
fall apart by themselves, because items are only read, and a remote order connects two warehouses only if both touch the same stock in one epoch.
The slowest worker's time fell to about a fifth of the total, and runs a call no longer grow with the epoch.

Footprints are guesses, so they cannot be what makes it safe. The owner of each entity lends it either to one writer or to readers, and a run that
writes a copy that it may only read is deferred. A replay or a trial does not divide the lane, and neither does an epoch in which some transaction has
stalled four times. So every transaction still finishes.

Two other ideas were not built. Conflicts by field would gain little, since a visit already stands if the entity would have said the same, and what is left
are true conflicts on a stock's quantity. Keeping copies of items between epochs would spare 10 of a NewOrder's 23 copies, but needs invalidation.

## Scouting on the right state

A deferred transaction next runs on the state that this epoch *leaves*, but it scouted on the state that the epoch *found*. So a NewOrder asked for an
order number that the lane was using at that moment. Now the second look comes after the pass, and sees the entities that the lane has returned.

- A new call that is bound for the lane also takes a second look, at its root, so that the lane's worker need not. That saves 0.2 epochs and 0.4 to 0.5 runs
  a call. It is useless for NewOrder, so a function stops fetching for it after 16 looks that found nothing.
- A call scouted before its real run whenever another had lacked something at its root. That was meant for a queue behind a long scan, and here it ran most
  calls twice. Now it happens only behind a call of the same function.
- Calls stayed out of the lane for 8 epochs in 56, to test whether it could let go. With one warehouse 2.5% of calls then took over four epochs. Now
  the interval grows fourfold each time, and 0.2% do.

## Plain loops

A run that lacks an entity guesses its result and goes on, but it had only 7 guesses for each real call. A loop of 200 needed two more epochs than `all`.
Now it also gets twice as many as its function has lately made calls, and it goes on past a large value that it lacks. From a function's second call on a
worker, a loop of 20, 200 or 5,000 takes the same steps and bytes as `all`, which a test checks. TPC-C rewritten with `all` takes 3.88 runs and 2.29 epochs a call,
and with plain loops 3.87 and 2.29. Python's runs use the same code, but we have not measured them.

## On a real cluster, both targets are missed

The figures were at most 16,800 a second with 100 warehouses and 6,100 with one. With NewOrder and Payment alone they were
39,000 and 9,800. An earlier TPC-C on cb628a7 did about 20,000 and 9,000 of those two, but it was another program, so we cannot claim a gain with one warehouse.

The counts above improved, and the engine's times promised several times more. What we know of the gap:

- **Epochs are tiny.** With 100 warehouses an epoch finished 100 to 250 calls in 8 to 17 ms, where the benchmark assumed 1,200. With one it finished about 50 in 7 ms. Half the
  machine was idle, and 16 workers did better than 24. So an epoch's fixed costs decide the rate.
- **Overload control keeps them tiny.** It takes many runs a call as a sign that larger epochs would conflict more, and allows its minimum of work for all calls in progress. TPC-C has four
  runs and 2.3 epochs a call at any size. On a busy machine, with one warehouse, four times that allowance gave 4,500 and 4,000 a second against 3,000 and 3,000, at a p99 of 260 ms against 170.
  With ten warehouses one pair of runs gave 9,200 against 3,700, at 363 ms against 192. We did not keep it, since the allowance also sets every other workload's latency in overload.
  On a quiet machine the gain is much smaller, as the next section shows.
- **A call is expensive.** It takes 150 to 350 µs in the engine on a busy machine. The profile is flat: allocation is 13% and copying 8%, since every copy of a row over 80 bytes allocates, and JSON comes next.

## A larger allowance

A call that takes several epochs is in progress for all of them, so we multiplied the least allowance by the epochs that a call takes, up to 2.5 times.
It is the commit "Allow more calls in progress where each takes several epochs". These are three runs in turns on a quiet 32-core VM, in thousands of commits
a second, with the p99 in ms.

| | as kept | the larger allowance |
|---|---|---|
| 100 warehouses, 25,000 offered | 11.3, 16.8, 15.1 at 168 to 178 | 18.4, 18.1, 18.9 at 205 to 239 |
| the same, NewOrder and Payment, 80,000 | 39.0, 38.2, 34.9 at 136 to 162 | 44.1, 42.7, 42.4 at 184 to 209 |
| one warehouse, 16,000 | 6.1, 6.1, 5.8 at 147 to 166 | 6.2, 6.3, 5.8 at 235 to **268** |
| skewed transfers with tight funds, 800,000 | 244, 266, 231 | 243, 222, 225 |

It gains 10 to 25% with many warehouses and nothing with one. It also takes overload to the limit of 250 ms, and costs skewed transfers about 7%, so we removed it.
We had expected twice the rate. The epoch's size is therefore not the main bottleneck; the cost of a call is.

## Wrong guesses

- **We trusted the engine's benchmark for too long.** It fixes the epoch's size and has no overload control, and those decided the result.
- **We thought that the second look's footprint could replace the first one's.** `best-available` went from no calls in the serial lane to 67%. The first
  footprint is the hedge for when those ahead abort.
- **We blamed the rounds' order for Deliveries that never caught up.** The cause was that a copy fetched in the middle of an epoch came without its
  large fields. Each round then found one more order of ten, the Delivery stalled, and that earned more rounds.
- **The oracle passed at once, and had tested nothing.** Every one of its epochs had a call on trial, so the lane was never divided. Two planted bugs showed that.
  A thousand more random applications without trials find both.
- The bit for "may write" is learned as functions run. It was at first part of what two runs must agree on, so deterministic functions were reported as not being so.

## What it costs

- A replay runs the lane on one worker, so replaying such epochs is several times slower than running them was. Most recoveries use the redo log instead.
- One entity that every transaction in the lane writes makes one component, even if those writes are only additions. Skewed transfers gain nothing.
- Every worker reads every footprint of the lane, so this part does not shrink with more workers.
- `mixed` on 8 workers with 2,000 calls an epoch takes 4.5 steps where it took 4.4, and 2.4 runs a call where it took 2.6. The counts of `sale`, `floor`, `transfer` and
  `best-available` are unchanged.
