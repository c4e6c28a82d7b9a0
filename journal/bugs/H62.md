# H62 and K38: a loop on a guess keeps restarting workers

**Found** by an independent check on real processes. K38, the same on a predicted row, was a known issue.

**Seen.** A reader counted up to its feed's length, which ends on every real state. On another feed's length it did not, and 7 of 72 calls each stalled the cluster until a recovery.

**Cause.** A run goes on with guesses to find its other entities, and only a restart could stop it. The quarantine remembered a function that had hung on a predicted row, but not one that had hung on a guessed result or in a dry run.

**Fix.** The watchdog [interrupts](../../docs/internals/commit.md#predictions) a run that goes on for long after a guess of any kind. The run then has no outcome, and its entities are fetched.
Where that fails, the function gets no more guesses of any kind.

| option | |
|---|---|
| Never guess | Not built. A loop over a thousand entities would need a thousand rounds |
| Only remember the function | Kept as the last resort. Alone, it costs a recovery for each function and version |
| Abandon a Rust function's stack in a signal handler | Not built. It may hold the allocator's lock |
| Interrupt every optimistic run and every visit | Not built at first. It would cover repeats too, but a cut would admit a bad call before it has been blamed, which [failed before](H23.md) |
| **Interrupt runs on guesses** | Built |

**Test.** `test_a_loop_on_a_guessed_result_is_stopped_or_gets_no_more` and `test_a_loop_that_never_ends_on_a_predicted_row_costs_no_recovery` in `python/tests/test_predictions.py`,
and `a_loop_that_only_a_guess_makes_endless_costs_no_recovery` in `testing/apps/rogue`. In the first case, none of 150 calls now stalls.

**Cost.** One load of a flag in each turn of a Rust loop, which was not measured. A function that really computes for over a quarter of `--call-time` after a prediction takes one more epoch.

**A second fix** covers real rows that an earlier transaction then changes, and the owner's check of a visit, whose arguments may come from such rows or from a prediction.
Only a run in the serial lane that has made no guess is now sure to see a serial state, so every other run and check can be interrupted. Its transaction then moves to that lane, and the lost time does not count against it.
Reading also showed that a Rust callee which ran without its entity, to find its additions, never saw an interruption. It does now.

Such a run is stopped after three quarters of its time, and not after one. Nearly every run is of this kind, and a quarter would have made every call of over 0.5 s run twice.
The tests are `a_loop_on_what_an_earlier_transaction_changes_is_interrupted_in_a_run_and_in_a_check` in `crates/engine/tests/interrupts.rs`, and `test_a_loop_on_a_row_that_an_earlier_call_changes_costs_no_recovery`.
A call that really takes over 1.5 s, or a quarter of `--call-memory`, now loses that run and an epoch. One that never ends holds up the cluster for 1.5 s more before it is first blamed.

The table's worry came true. With 300 endless calls in one batch, the first was interrupted, and a cut admitted all of them. Each then hung the serial lane in turn, and another call waited for 32 s instead of 7 s.
So the lane now sheds a function's other calls in the epoch that sets one of them aside. A first form asked whether the suspect had been slow before, and changed nothing. `test_other_calls_commit_while_hundreds_loop_on_real_rows` checks that.

**A third fix** puts the check into a method's inner functions too, and into the arguments of `format!`, `json!`, `vec!` and `write!`. The test is `loops_in_macros_and_inner_functions_can_be_interrupted`.

**A fourth fix** runs slow functions in [helpers](../slow-functions.md), which can be killed. A Rust function's first calls run there too, so a loop that is endless from the start costs no recovery, wherever it is.

**Still open,** for a function that has been quick so far. A loop inside one call of C from Python cannot be interrupted. Nor can one in Rust that is outside a `#[functions]` block, or inside another macro's arguments. Those cost one recovery. No macro of ours [can see a helper](K15.md), and a thread that is stopped from outside may hold the allocator's lock.
