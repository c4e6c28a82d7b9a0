# H80: a loop behind another entity's abort restarted a worker

**Found** by an independent check of [H62](H62.md), on real processes.

**Seen.** A function debited a wallet by `count`, and then counted that far. With too large a count the debit aborts, and the loop never begins. But 7 of 10 such calls hung their worker.

**Cause.** A run assumes that a call returns if it does not use the result. That is a guess, but the watchdog was not told of it, and so did not interrupt the run.

**Fix.** It is told. After an interruption, the transaction waits for the entities that it had called by then. [Later calls](W93.md) cause no further interruption.

**Test.** `a_loop_behind_a_call_that_will_abort_is_interrupted` in `crates/engine/tests/interrupts.rs`.

**Cost.** A function that really computes for over a quarter of `--call-time` after such a call takes one more epoch.
