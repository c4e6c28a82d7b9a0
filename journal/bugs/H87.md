# H87: a loop that makes a call in each turn was never interrupted

**Found** by a review of the fix for [H80](H80.md), on real processes. In part it came from that fix.

**Seen.** Such a loop hung workers behind a debit that aborts. It also hung them on a predicted row, where it used to be interrupted.

**Cause.** Every call whose result is not used was reported as a guess. The watchdog measures from the last guess, so it kept starting again.

**Fix.** A run reports only the first such call. A correct loop of many calls may now be interrupted once, and its keys may differ in the next epoch. So a worker remembers the entities that the run came to, and waits only for those.

**Test.** `a_loop_behind_a_call_that_will_abort_is_interrupted` in `crates/engine/tests/interrupts.rs`.

**Cost.** One more epoch for a function that makes such calls for over a quarter of `--call-time`.
