# H95: a loop over 30,000 entities once got no final reply

**Found** by a rerun of the case of [H57](../slow-calls.md), at a load average of about 130.

**Seen.** A call that needs about three times `--call-time` was reported as hung, and then had no final reply after 119 s. Meanwhile the median of other calls went from 11 to 210 ms.
Nine other such calls were set aside, after about 30 s each. On fb3f8a36 all 14 were, after about 20 s, at a lower load.

We then sent two such calls in Rust, one after the other, and printed every run. The first was set aside after 12 s. The second took 69 s, and over 4,000 runs.

**Cause.** Three things met.

- The first call stayed a suspect, with its isolated retry on another worker than the second's. Such workers take turns at the serial lane, and a call that misses an epoch loses its copies. So the second call began again in every other epoch, and got about one entity further each time.
- Since [H62](H62.md), a worker that has interrupted a call does not [look ahead](K68.md) past that run's first 64 entities. On fb3f8a36 the first look ahead was a long run, which counted. So this part was a regression.
- Runs of under 50 ms were free, because the watchdog measures a run only from its second tick.

A wrong guess: we had blamed the limit of four interruptions. The call never reached it.

**Fix.** No run is free. After a call's first eight epochs, or a read's first eight runs, each run counts for its thread's CPU time, and for at least 1 ms. The watchdog samples sleep from its first tick.
So with the default `--call-time`, any call finishes or is set aside within about 16 s of its own work and 16,000 runs, whatever its shape. The clock on the wall still sets no call aside.

A call must not pay for others, so three kinds of run are now refunded too: a second dry run while it waits, a read's runs while it waits for the store, and all the runs of a call that loses its copies to a time budget.

A suspect's worker also remembers what the suspect had found, and fetches that in one round at its next turn. Otherwise a correct suspect would now be set aside for the runs that the turns waste. Each worker gets one turn, however many suspects it has.

| option | |
|---|---|
| Only look ahead in spite of interruptions | Not built. A correct call that loops on a guess would lose a quarter of `--call-time` in each run, and a chain would still be free |
| Limit a call's age in epochs or seconds | Not built. It blames a call for a starved machine, or for the calls before it |
| Read the thread's clock around every run | Not built. Two system calls cost more than a typical run |
| **Read it only for calls that have had many tries** | Built |

The same two calls are now set aside after 9 and 11 s, in one run.

A review suspected that several such calls might refund each other's runs for ever. We sent them together to three real workers, and all 71 were set aside. The oldest is not refunded for younger ones, so they end a few at a time.

| calls | each run | `--call-time` | the last was set aside after |
|---|---|---|---|
| 4, and 12 | computes for 20 ms | 200 ms | 6 s, and 10 s |
| 6 | only follows 9,000 keys | 200 ms | 13 s |
| 40 | sleeps for 20 ms | 200 ms | 39 s |
| 4 | sleeps for 600 ms | 2 s | 17 s |
| 5 | computes for 20 ms | 2 s | 55 s |

**Test.** `runs_add_up_however_short_they_are` in `testing/apps/rogue`, and `a_suspect_keeps_what_it_has_found_while_another_worker_has_its_turn` in `crates/engine/tests/bad_calls.rs`.

**Cost.** A call that follows thousands of keys, each from the one before, is set aside once its runs have taken 8 times `--call-time`, as the guarantees always said. It used to commit after minutes. A new view still forgets a call's time.
