# Slow calls, and a search for bad input that keeps up

## The problem

[Time budgets](time-budgets.md) bound a step, and the [quarantine](bad-code.md) ends a call that passes `--call-time`. An independent check found four ways between the two:

| | before | after |
|---|---|---|
| H57: a loop over 30,000 entities that passes `--call-time` | rerun once for each entity, for minutes | `set_aside`, with advice |
| H58: twelve calls of 1.5 s that use one entity's result | another call waited 41 to 51 s | 6 s |
| H59: twenty clients with a read of 1 s each | 3 answered in 100 s | all 20, in under 27 s |
| H60: 8,000 Python calls that come back and replace a list | set aside | 0.33 s |

The figures after are one run each, of a debug build on a machine with a load of over 100.

## A limit on all of a call's runs

Each run of H57's call stayed just under the limit, and found one more entity. A better look-ahead would fix that loop, and not a chain whose every run is slow. So all runs together may now take 8 times `--call-time`.

The abort is final, so the wall clock would not do: it blames a call for a starved machine. The watchdog already measures a run's CPU time and sleep, from its second tick on. The engine asks for that only after a run of over 24 ms, so ordinary calls pay nothing.
The sum travels with the deferred call. A new view forgets it, and so does a call that is shed.

## Slow calls and the replies of others

A reply takes about three epochs, and a gateway waits for 5 s. Its repeat then needs as long again. So once epochs take 2 s, nobody is answered at all.

1. *Carry an overdrawn budget through the epoch,* and make no dry run of a slow call. We expected that to be enough. Epochs still took 3 to 7.5 s, and the other call waited 44 s. Calls that had not run yet stayed in the retry lane, and each lane and each step added one run.
2. *Send all of that function's deferred calls to the serial lane, undivided,* and *rest the function for six epochs* after each has finished. Epochs then took 1.5 s, with quick ones between, and the wait was 6 s. We measured these two only together.

A rest after every slow *run* would give others more time, but a call that waits loses its copies, and so would never finish. The twelve calls take 35 s for 18 s of work, since most run twice.

Reads have a fresh budget in each epoch, so their backlog was never estimated. A read is now shed once it has waited for 250 ms, which needs no estimate.

## Lists that a callee has replaced

Each replaced list was compared before every later call, in case the function had changed it. Comparing only at the end is linear, but misses a change that a callee should have seen and that is then undone. A test demands that.
So a list is dropped once reference counts show that the function can reach no part of it. A function that keeps all of them is still quadratic.

## Seeing and cancelling

A worker notes a slow call in the control log, and a cancellation is a record there too. So both work while the call holds the workers up. A cancellation takes effect within the view, since the plan records what came of it.

## The search for bad input

In the simulator's seed 101,202 a bystander waited for about the 30 s that it is allowed, and every change of timing decided the test anew. There were two causes.

- **The evidence was lost.** Screening began after two views in a row that each lasted under 2 s. Behind a backlog the poison took 2 to 3 s to come up, so each view began the count again, and so could a worker that rejoined. Failures are now counted until the cluster has run for 10 s without one, in however many views.
- **Screening could not keep up.** A batch takes about eight epochs from its listing to its close, and held one epoch's input. That cluster took 13 records a second, under 2 while it screened, and its clients sent over 4. A batch now lists the input of up to eight epochs.

| | seed 101,202 | seeds 101,000 to 101,299 |
|---|---|---|
| before | over 30 s | that one fails |
| counting across views | over 30 s | that one fails |
| that, and no second screening of a call that has passed | over 30 s | not run |
| **counting across views, and eight epochs a batch** | 18.7 s | all pass; the next longest waits are 13.1 and 8.3 s |

The third row was also wrong. A poison whose ID needs a lookup passes its first batch without running, and then kills unlisted.

The cost: three failures for any reason, each within 10 s of the last recovery, now start screening, for 10 s. It used to take 2 s between them, and lasted for 3 s.

## An independent check

It found five faults. Each has a test. We saw the tests of the first three fail without their fixes; the last two were found by reading.

| fault | fix |
|---|---|
| A call that waits for a topic runs again in each epoch. With runs of 100 ms, a blocked topic got it **set aside for good**. So could a slow store, or other calls' overdrafts. | Runs that end in a wait are refunded. Waits have their own limit, which ends in `retry`. Shedding every call that had ever waited would have let a call that is too long go on for ever. |
| A cancellation that overtook a checkpoint's cut was confirmed, and then lost at the next view. | Readers put it back until a cut has it. A reader that starts at that cut lacks it until the next one, which is harmless, since the plan records what came of it. |
| A worker that was frozen for 250 ms in the serial lane made the running function rest, even a purchase. Its next call took 8 epochs, not 3. | A rest needs time that the watchdog has charged. |
| The engine never collected the time of slow *checks*. It added up, and fell to the next call that seemed slow, up to that call's wall time. A freeze of 16 s could so set an innocent call aside. | Time is charged to a request. |
| Three lost machines, each within 10 s of the last recovery, started screening. | Up to four such losses in a row are not counted. |

**Lost machines cannot be told from bad input for certain.** Input may use up a machine's memory. So the excuse is bounded, and only delays the search. It applies if all the workers that are gone made up whole machines of several workers, and others went on. Killed processes, machines with one worker, and the first half of a loss that takes two evictions still count.

We killed three workers 3.5 s apart, under 5,000 calls and 1,800 reads a second from four waiting clients. Screening began. The median went from 14–19 ms to 25–40 ms for about 10 s, and no call or read got `retry` in the whole run. That is one run of a debug build on a busy machine. We did not measure it at 250,000 calls a second, where the limit of 4,096 requests a batch will matter.

What held:

- **Races.** 880 calls over three entities each raced their own cancellation, through two kills and a freeze. 312 committed and 568 were set aside. After all workers were killed, every repeat got the same reply, and the shared counter stood at 312. That includes IDs that were cancelled before they were sent.
- **The console** lists a slow call in Chromium, escapes its key, and its button ends the call.
- **By reading only.** Both paths need an administrator. A timer's hash covers its entity, so no other timer is cancelled with it. A cancelled continuation leads to `undo` or a stuck action. A resting function's calls keep their order, and at worst get `retry`. A read is shed only if its budget refuses it twice, so a pause alone sheds none. A replaced list is compared once more before it is dropped, and only a weak reference could still reach a part of it.

## Three kills under the sale

Counting failures for 10 s was a bad regression, which only the full load showed. Three workers were killed 3 s apart, at 250,000 calls a second on 12 workers of a quiet machine. Screening began, and it cannot list that many calls.

| three runs each | p99, ms | refused, of 3M |
|---|---|---|
| cd38d0cb, after an overload | 179, 152, 836 | none |
| 3824b8e6, after an overload | 7,651, 10,789, 12,427 | 0.92M, 1.07M, 1.17M |
| 3824b8e6, in turns with the next row | 6,152, 7,123, 8,495 | 0.80M, 1.06M, 1.10M |
| **a failure over 2 s after the recovery is excused like a lost machine** | 89, 156, 84 | none |

Going back to 2 s would lose the evidence again, so only four such failures are excused, and none once screening has begun. Seed 101,202 still passes. A seventh kill at that pace would start screening.
The sound rule would ask whether the cluster had caught up with its input before it failed, but a cut does not record that.

`other_calls_commit_beside_a_stream_of_poison_with_new_ids` failed once before this change, at a load average near 90: an innocent call shared a batch with the poison, and waited for five crashes instead of four. It passed seven later runs. We have not found out why that batch mixed the two functions.

## What is left

[A later entry](suspects.md) takes up the first two, and the mixed batch.

- **A slow call still costs the others.** Nothing commits during its runs, so the p99 beside it is its run's length, and a call that is too long holds others up for about 16 s in all. Only running it off the engine's thread would change that.
- **Crash reports and strikes are still two tables,** with one list and one way to cancel. The first expires by epochs and the second by the cluster's time, and tests pin both schedules.
- The simulator has neither cancellations nor the limit on all runs. `testing/apps/rogue` tests those on real processes.
- The test with 300 endless loops has [another cause](bad-code.md#storms-on-a-starved-machine) on a starved machine. Its calls are named by crash reports, which end the count of failures.
