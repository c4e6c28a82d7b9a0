# Predictions: ordinary purchases in one epoch

## The problem

[The shop](../examples/shop) reads a show's price, and adds to the same show's revenue and orders. On the way it creates an order, which takes seats in a section, and all of them emit events.
On 20 workers 90% of its purchases finished in the serial lane, which one worker ran, so more workers made it slower. There were four causes:

1. A copy was renewed only if no transaction of its worker had written it, and every purchase wrote the show.
2. A visit that wrote a map's entry went in no group, and neither did Python's `+=`.
3. Without a copy a run assumed that a callee returns silently. One that emits or calls on always cost an epoch.
4. With a copy, every function ran twice: at the root's worker, and again at its entity's owner.

We had planned for the first two. Only the shop's own code showed that the third alone would still have deferred every purchase.

## Options

| for | option | |
|---|---|---|
| reads | Owners remember who has a copy, and invalidate it | Not built. Two tables must agree across views, rollbacks and evictions, and every write needs a lookup |
| reads | Renew each copy in every epoch, as before, but by field | Not built. A show that a worker reads in every tenth epoch would always miss |
| reads | **Keep copies with no protocol, and send the values that were read** | Built. A group carries them once, and the owner compares them with its row |
| callees that emit | The owner emits, and fills in a numbered gap | Not built. It does nothing for a callee that calls on |
| callees that emit | Run them on an entity with default fields | Not built. A debit would always abort, and a loop may never end on a state that no real entity has |
| callees that emit | **Run them on the row on which they last ran** | Built, as the *typical row* |

Both of ours are one idea: a run may use any row at all, since the owner validates it. So they have no state that must be right, and only scores decide where they are used.
The renewal of popular copies is gone. Blind runs and escrow stay, because they are cheaper for a bare addition.

A visit now also lists its operations, and an owner that finds the same values applies them. That ends the fourth cause. It also lets an owner repair its own visits to a hot entity without running them.

## Results

Instructions for each call, from `engine-bench count`, on 8 workers:

| | before | after |
|---|--:|--:|
| `sale` | 29,663 | 29,665 |
| `tpcc-standard-10` | 864,374 | 895,321 |
| `shop`, the purchase in Rust at one show | not counted | 181,430 |

TPC-C with 500 calls an epoch takes 4.18 runs, 0.06 checks and 2.34 epochs a call, where it took 4.24, 0.61 and 2.36. So **it pays 3.6% in instructions and gains nothing.**

The shop in Rust, from single runs of `engine-bench time` with 1,000 calls an epoch, on a busy machine. No call took the serial lane.

| workers | shows | runs, and epochs, a call | critical path, µs a call | busiest worker over the mean |
|--:|--:|--:|--:|--:|
| 3 | 1 | 1.00 | 19.9 | 1.38 |
| 16 | 1 | 1.00 | 8.6 | 3.22 |
| 3 | 1,000 | 1.00 | 14.0 | 1.03 |
| 16 | 1,000 | 1.12, still fetching | 4.9 | 1.09 |

With a new price in every tenth epoch, one show on 8 workers takes 1.07 epochs a call.

The shop in Python on real clusters, in single runs of 6 to 12 s from a cold start, with every answer checked. Before, the serial lane took 44% of purchases on 3 workers and 90% on 20, at 3.4 runs each.

| workers | offered a second | deferred | serial lane | runs | p50 / p99, ms | load average on 32 cores |
|--:|--:|--:|--:|--:|--:|--:|
| 3 | 2,000 | 7.8% | 0.0% | 1.08 | 43 / 371 | 75 |
| 12 | 2,000 | 24% | 0.2% | 1.23 | 111 / 271 | 75 |
| 16 | 3,000 | 28% | 0.2% | 1.28 | 160 / 6,754 | 115 |
| 3 | 8,000 | 8.2% | 0.0% | 1.04 | 1,258 / 19,120 | 110 |
| 8 | 8,000 | 14% | 0.0% | 1.13 | 2,025 / 10,928 | 105 |
| 16 | 8,000 | stopped after 50 s | | | | 120 |

The deferred shares fit each worker's first read of each of 1,000 shows, which a longer run would spread out. We did not confirm that with one.
**These runs do not show that more workers help.** The machine had four times the work that it could do, and the times must be taken again on a quiet one.

### On a quiet machine

The shop's figures come from three rounds. These are the p99s of each second, in ms, and the engine threads' CPU time for a call.

| workers | offered a second | second 1 to 5 | deferred | µs |
|--:|--:|---|--:|--:|
| 20 | 10,000 | 75, 32, 20, 32, 27 | 10,753 | 914 |
| 12 | 20,000 | 91, 23, 23, 23, 23 | 9,776 | 375 |
| 20 | 20,000 | 142, 32, 32, 26, 25 | 14,450 | 562 |
| 20 | 35,000, under a profiler | 721, 42, 42, 43, 323 | 17,322 | 369 |
| 22 | 50,000, best | 1,399, 451, 68, 51, 47 | 20,293 | 326 |
| 22 | 50,000, worst | 5,091, 4,370, 3,385, 1,457, 953 | 20,325 | 362 |

- **The deferrals are the first reads.** They level off just under workers times shows, whatever the rate. At most 0.1% of calls took the serial lane.
- **The first second is the miss.** Those first reads fall mostly in it, but so does the first use of every section, and we have not told the two apart. Nor do we know why the worst run stayed behind.
- **A call costs about 330 µs**, so 50,000 a second keep 22 workers three quarters busy, and a backlog drains slowly. Twelve workers did better than twenty at 20,000, because each worker has a fixed cost for each epoch.
- The workers' profile is flat: 50% the runtime, 27% Python, 12% the kernel, 7% the C library. Copying is 4.6% and unpacking maps 2%. We had suspected the events, but the log's topic thread takes under 30 µs a call, and `events::send` 0.5%.

PostgreSQL was slower with 128 connections than with 64: it finished about 18,000 of 20,000 a second.

## What went wrong

- **A fresh copy can be worse than none.** A deferred purchase fetches an excerpt of a section, with its own seats. New calls on that worker would use it, come to a gap, be deferred, and fetch the next excerpt, for ever.
  So a new call prefers a typical row to an excerpt. We found this and the next two by reading.
- **A transaction in the serial lane fetches nothing to its root's worker**, so a stale copy there would never have been replaced. Such a failure now puts its kept copies in doubt.
- **A predicted event could have had its call shed** for a blocked topic that the real entity never emits to. Such a call fetches the real rows first.
- **Applying operations removed a brake.** An owner's budget had bounded what all workers together spent on a slow entity. Without it, a test's epoch took 62 ms where it had taken 51, though five times as many calls finished.
  A run of over 750 µs therefore sends no operations. We first blamed the typical rows, wrongly.
- **Recording cost the sale 3%** at first: 30,558 instructions against 29,663. Listing a bare addition only when something else follows, and a bit filter in front of the failures, won most of that back, and inlining the rest.
  Boxing the record made it worse, since emptying a run's table then moved each entry.
- **The hot show's entries were written in both passes.** Postponing them like other hot visits took its owner from 2.49 to 2.21 times the mean worker's time, and a purchase from 191,500 instructions to 182,100.

## Testing

`RandomApplication::with_purchases` draws applications of this shape, with changes of price, deletions and small limits on size. They run against the oracle, in replays on other placements, and across rollbacks.
All older random applications and the simulator run on predictions too, since there is no switch. The new applications find all 16 bugs that were planted in operations and groups, each within 300 seeds. One, about a group's allowance, was found only once a function could insert 16 entries.
They missed a seventeenth, an epoch that ends with postponed entries, since it needs an owner with no visit of its own. `testing/apps/queues` has a test of that case.

## An independent check

It found one wrong answer and one halt. Both came from reading the code, and were then reproduced.

- **A Python type's own `__setattr__` was given the placeholder for a blind addition,** and not the sum. One that emitted the new value committed an event with the placeholder's address. Such a type's `+=` now reads.
- **A correct function could stop the cluster for good.** A typical row has another entity's fields and no entries, so a loop that ends on every real state may not end on it.
  The quarantine is made for one bad call: it retried that call on real rows, which worked, and the next call hung again. 200 calls had not finished after 100 s and 18 restarts of workers. The test kit simply hung.

| option for the halt | |
|---|---|
| Only default rows as typical ones | Not built. A callee that checks a balance and emits would always be deferred again |
| No range is read on a typical row | Not built. A booking that checks whether its nights are free would be deferred again |
| **No range is read to the end of a map that was emptied** | Built. Such a read is nearly always mispredicted anyway. It does nothing for a loop that looks for the entity's key in its fields |
| Each worker remembers the functions of suspects | Not built. A worker that restarts slowly would miss the suspect and hang again, and an unrelated crash would end predictions |
| **The crash report says whether the run had a prediction, and the quarantine keeps the function** | Built. The 200 calls now cost one restart. A report that does not say so changes nothing |

That left the test kit hanging, on programs that were correct before.

| option for the kit | |
|---|---|
| Stop a predicted run after some time | Not built. Nothing can stop a Rust function in the test's process |
| Kept copies, but no typical rows | Not built. A kept copy is a real state, but it may be far older than the other entities of its run |
| **The kit makes no predictions** | Built, with the quarantine's own switch. Outcomes do not depend on predictions. The runtime's tests turn them on again |

What held:

- `python/tests/tricky_shop.py` has values that change back, deletions, large values, the same key twice, reads after blind writes, additions of every type and at every bound, call-backs, swallowed aborts and timers.
  Its replies and events matched plain Python objects in position order: in the kit for 150 seeds, and on three workers for 411,000 calls, 1,400 reads, 361 timers and 7 kills. A copy in Rust did so for 235,000 calls and 3 kills.
- Credits, refunds and payouts near zero on one promoter matched for 2.7 million calls and 13 kills. **Only 59 epochs of those were seen to use escrow,** 57 of them with refunds. Bursts did not reach it, since one quiet epoch starts the count of 16 again.
- Python's `+=` kept its meaning with 16 combinations of constraint, type and default.
- The last release was killed under load, and this one replayed its 19 epochs on another number of workers. All 27,600 replies stayed the same.
- The oracle's tests pass whole, and so did 6,371 more seeds of `with_purchases`.
- Reading found nothing in the filter of failures, the reuse of freed blocks, the closing of a page's gaps, or the collecting of feeds.
- The tests that predictions changed are as strict as before. Since the simulator uses attachments, its runs of code that is not deterministic could have passed without reading a piece from a shard, so they now count those too.

**The test for the seventeenth planted bug passed with that bug.** One of its 300 visits was not run blind, and asked for the second pass by itself. Now all are, and the bug loses all 150 entries. The other planted bugs were not run again.

An upgrade under load and the bound on kept copies were only read. The bound leaves out a tree's nodes and an excerpt's intervals, so copies of maps with tiny entries take more.

## What is left

- A loop that never ends on a typical row still costs one recovery, and the test kit gives no warning of it. One that takes so much memory that the system kills the worker is not reported as predicted.
- **TPC-C gains nothing from predictions alone.** Its stock and customers change, so it needs real copies, until [a warehouse's entities share a worker](placement.md).
- Each worker is deferred once for each entity that it reads. A copy could be sent to all workers when the first asks.
- One hot entity's owner still inserts each entry, finds it again for the digest and the state, and sorts each event. That is about a quarter of a purchase in Rust, and bounds one show's rate.
- An entity in escrow still defers a reader, even of another field. One that is read in most epochs never goes in escrow.
- A result that comes from a large sorted map is fetched as before. A visit that reads any map goes in no group.
- In Python, `+=` is a read and a write if the field's default is not zero, or if its right side branches.
