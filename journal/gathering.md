# Gathering: when repair is the wrong tool

This describes the code up to cb628a7. See [bounded epochs](bounded-epochs.md) for what replaced it.

## The problem

Transfers between 10,000 nearly empty wallets, Zipf 0.99, fell behind at 220,000 a second. Whether a
payment succeeds depends on the payments before it, so the chain of real dependencies grows with the
epoch. A longer epoch needs more rounds of repair, which makes the next epoch larger still.

We first blamed the balance that a transfer returns, which differs at every visit. That is wrong. A
transaction runs where its root is, so one whose result alone changes runs again on the spot and sends
nothing. With ample funds the same traffic takes 4 steps.

## Options

From `cargo bench --bench engine` on 12 workers, one run each on a busy machine. Each cell is steps,
runs a call, and the epoch's time: its critical path plus 0.5 ms a step.

| | 2,000 calls an epoch | 12,000 |
|---|---|---|
| repair, as it was | 10.7, 2.3, 7.4 ms | 23.8, 5.6, 53.5 ms |
| repair for one round, then the serial phase | 11.0, 3.1, 12.0 ms | 11.0, 3.9, 58.2 ms |
| gather: the serial phase at once | 6.0, 1.7, 5.7 ms | 6.0, 1.7, 21.8 ms |

The second row is commit 516b0fa with `REPAIR_STEPS` at 3 and `DRAIN_STEPS` at 0. It needs no memory of
earlier epochs, but pays for both phases. And its cut-off withdraws 92 to 99% of the calls, where
gathering sends 67%: a call that aborts on its own worker is final, and is placed before the rest.

We did not build a fourth, which lends only the hottest entities to one worker. Chains pass through the
lukewarm wallets too, so it would have fewer rounds but still no bound on them.

## Who decides

Gathering is no good in general. `best-available` takes 41 ms an epoch that way, against 10, and no
count says which is quicker on a network that we have not seen. So worker 0 times both, and the choice
reaches a replay through [the plan](plan.md), as the ranks of the serial phase.

A challenge of the slower approach is a slow epoch, and slow epochs are the tail. So gathering is tried only
when most recent epochs took over 8 steps, and not because transactions were finding their entities one
after another. `sale`, `all-buy`, `floor` and `best-available` never try it. And a loser waits 1,024
times as long as it lost by.

The other rules each come from a version that failed:

- A challenge ended at its first loss. On a busy machine gathering then got 2% of the calls where it should
  have had 67%. Now it takes two, unless repair loses with many steps, which is no accident.
- The wait was counted in epochs, and ended early only if the winner became slower than the loser had
  been (516b0fa). Repair lost badly in a backlog, and `all-buy`, which came next on that cluster, was
  gathered in epochs of 123 ms. Now the wait is at most 20 s, ends when epochs become three times as
  long, and gathering stops by itself when nothing needs a second worker.
- Gathering could lose by bad luck, or because epochs were still growing, and then sat out its whole
  wait: a p99 of 3.1 s in one run (45eee88). Now a first loss costs at most 250 ms.

## End to end

12 workers, Kafka and Ceph, runs of 8 s, beside compilers and other clusters (load average 43 to 70).
The old build is c787711 and the new one 423ad3a, which has others' changes too. Every check passed.

| p99 | 150,000 a second | 250,000 | 350,000 |
|---|--:|--:|--:|
| old | 516 ms | 3,009 ms, and 67,297 refused | |
| new, first cluster | 101 ms | 99 ms | 217 ms |
| new, second cluster | 177 ms | 92 ms | |

The run at 150,000 was each cluster's first, with Kafka still cold. Later runs of 6 s at 250,000, with
the last rules and a load average over 60, gave 174, 85, 146, 122 and 125 ms, in epochs of 11 to 20 ms and
6 steps. So it keeps up at that rate, but these runs do not show that it stays within 100 ms.

## What it costs

- One worker runs two thirds of the calls, at about 1 µs each, so more workers do not raise the ceiling.
- The plan has a byte or so for each of them: 1.5 KB for an epoch of 2,000.
- A replay under a wholly different placement took 12 steps and 2.0 µs a call on the critical path, and
  15 steps and 3.5 µs with epochs of 8,000. What was local in the first run no longer is.
- The serial phase now has [rations](rations.md), since anything may reach it.
- The choice is for the whole epoch. `mixed` is as tangled but also explores, so it stays with repair,
  and still takes 18 steps once its epochs are long.
