# Escrow: one sum for a hot entity

## The problem

With [groups](groups.md) the promoter's owner runs no credit, but it still receives every credit's trace and walks over its amounts in each pass. On 96 engines that owner
was 2.9 times as busy as the mean, and on 1,000 ten times. An epoch's critical path was 0.32 µs a call on 96, 250 and 1,000 engines alike.

## Options

| | what it needs | |
|---|---|---|
| Senders send a count and bounds. The owner asks for the groups if they do not fit, or if someone reads the entity | Two more steps in such an epoch, during which all passes wait. The owner still gets two messages from each worker | The first plan. Not built, because an epoch's steps are bounded |
| The same, but the owner fails the visits that do not fit | It does not know their transactions, so that takes a step too | Not built |
| **The owner announces the bounds first, and each sender checks its own** | No message and no step, but a reader is deferred once | Built |

Turning the bounds around is what made it simple. A visit within its worker's share cannot fail, so nothing about it needs to travel. Grants and totals are part of the step summaries, which
are merged on their way. The essay in `crates/engine/src/commit/escrow.rs` has the rule, and the transcript `escrow` shows it.

- **The digest.** An owner hashes its rows in the same step in which the sums are sent. So for an entity in escrow it announces the small fields instead, and every worker adds the total and
  hashes the result. A replay has no escrow, and gets the same digest on any placement.
- **The serial lane** may fetch and write the entity after the grant is out. If the grant no longer holds, or a large field has changed, the rest of the epoch is deferred. Shares take
  half of the room, and only in the directions that were used, so a payout breaks no grant for credits.
- **An epoch with a grant always makes a pass.** Otherwise one in which no message travels would end with a reader that saw the incomplete row.

## Results

    cargo run --release -p engine-bench -- time all-buy --workers W --shards S --calls 50000 --epochs 9

One build, with grants switched off for the comparison. The machine had a load average of 120 to 180 on 32 cores, and each cell is one run. It gives the critical path in µs of CPU time a call,
and in brackets the busiest worker's time as a multiple of the mean.

| workers, shards | groups | escrow |
|---|--:|--:|
| 8, 8 | 1.26 (1.14) | 1.48 (1.13) |
| 96, 8 | 0.63 (2.8) | 0.16 (1.6) |
| 96, 96 | 0.32 (2.9) | 0.16 (1.2) |
| 250, 250 | 0.32 (4.5) | 0.12 (1.5) |
| 1,000, 8 | 0.27 (9.6) | 0.25 (6.8) |
| 1,000, 256 | 0.32 (10.0) | 0.63 (2.5) |
| 1,000, 256, again at a load average of 40 | 0.22 (9.0) | 0.20 (2.7) |

The brackets are the steadier figure. The critical path takes the slowest worker of each step, so one disturbed worker in a thousand sets it. By the wall clock it was useless on this machine: 0.4 to 0.9 in
both modes on 96 and 250 engines. With eight shards the readers of the input are the limit on 1,000 workers, so such a cluster needs more.

**By this measure the path falls up to 250 workers, and not up to 1,000.** There the promoter's owner no longer stands out, but the path is 0.20 at best, 16 times the mean worker's time.
That turned out to be page faults and the busy machine. Without them it [keeps falling](small-epochs.md#the-critical-path-up-to-1000-workers).

On 8 workers a purchase takes 30,773 instructions where it took 31,059, and 294 bytes of messages where it took 331. TPC-C has nothing in escrow, and pays 0.7% for looking: 923,852 against 917,383.

## Testing

`Retention::is_eager_to_grant` puts any entity in escrow after one epoch of additions, so that small tests get there. A thousand random applications run so, against the oracle and against a
replay on three workers. The simulator does it from seed 2^33 on.

Of 15 planted bugs the first random applications found ten. Three more needed calls that go straight to the serial lane, and rows with more bytes. The two about an owner's own additions are found only by
the transcript. We gave four of the bugs to 32 seeds of the simulator, which found three, and missed the epoch that ends without a pass.

## An independent check

A short independent check read the escrow and the four changes to messages, and found no wrong answer. It looked at the shares at a type's bounds, at aborted and failed transactions in a sum,
at readers on the owner and elsewhere, at the digest, and at replays, which make no grants. It added no test.

It then ran `all-buy` at 6,000 calls and 200 reads a second beside `mixed` at 300, for 20 s on three worker processes with `--step-delay 20ms`, and killed one worker halfway. Both checks passed,
with all 120,000 purchases committed. An epoch had about 700 purchases, which is enough for a grant, but no metric shows grants, so the run does not prove that there were any. The two workloads have
separate promoters, so no refund or payout met the hot one. `max_epochs_to_finish` was 4, with no run without the escrow to compare.

By reading, a broken grant also defers transactions that were deferred before and never touch the entity. That can add an epoch to `max_epochs_to_finish`. Not tried under a grant: an upgrade,
timers, events, and the replay of a crashed cluster of cd38d0cb.

## What is left

- Any visit that is not an addition ends the escrow for 16 epochs: a refund, a payout, a call that reads, and a traced call. A promoter with one of those in most epochs stays with groups.
- Python's additions are reads and writes, so they never get here.
- Every worker still hears every failure. On 1,000 engines a call takes 1.5 times the CPU time that it takes on 100.
- It has not been measured on separate machines.
