# B1: calls behind aborting ones took over 100 epochs

**How it showed.** A thousand sales went to one till, and one in five aborted on another worker. Each epoch got only as far as the
next abort.

**Cause.** A call that was deferred because an earlier one of its chain had aborted was never moved to the serial lane.

**Fix.** Such a deferral counts as a stall. After two the call moves to the serial lane, where the rounds of [B2](B2.md) finish
it.

**Test.** `calls_behind_aborts_finish_in_few_epochs` in `crates/engine/tests/limits.rs`.

**Cost.** See B2.

**Attacked.** An independent check tried only reading the fix and running its test, and found nothing.
