# H24: the engine panicked if a transaction passed 64 MiB after its abort

**How it showed.** A function emitted to a bad topic, which aborts without unwinding, and then saved 75 MB of fields. A build with
overflow checks panicked.

**Cause.** The room that is left for the visits was the limit less the size, and the size was over the limit.

**Fix.** No room is left in that case. A transaction with visits to other workers then ends up in the serial lane, and keeps its
first abort.

**Test.** `a_transaction_that_passes_the_limit_after_its_abort_keeps_that_abort` in `crates/engine/tests/limits.rs`.

**Cost.** None.

**Attacked.** An independent check tried the original case through the test kit, with overflow checks. It keeps its first abort.
