# H14: a read of a function that an upgrade had removed panicked workers

**How it showed.** While a gateway of the old version still served, each read of a removed function killed the worker that got it.

**Cause.** The run lacked its root, and looked up how many guesses its function may make. The number of a missing function is
outside that table.

**Fix.** Such a read is not run, and gets `retry` like a call: see [W6](W6.md). The table is also read safely, since a deferred
call can get there.

**Test.** `a_call_or_a_read_for_another_version_gets_retry_and_leaves_its_id_unused` in `crates/engine/tests/limits.rs`.

**Cost.** None.

**Attacked.** An independent check tried only reading the fix and running its test, and found nothing.
