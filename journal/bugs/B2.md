# B2: takes from a linked list needed 27 to 45 epochs

**How it showed.** 800 calls each read the entity that the call before had named. The last took about the square root of 1,600
epochs.

**Cause.** Each needs a round of the serial lane, and an epoch had only one round more than the epoch before.

**Fix.** The rounds that a transaction gets are multiplied by eight with each stall, until the lane has held up the epoch for a
second. Late rounds make dry runs of only a few of the waiting calls.

**Test.** `a_queue_in_which_each_call_needs_a_round_finishes_in_few_epochs` in `crates/engine/tests/limits.rs`.

**Cost.** The rounds are the same in number, but come together: other calls may wait for a second in such an epoch.

**Still open.** A queue that needs more rounds than fit in a second takes one more epoch for each further second. Each call there
needs the result of the one before, so the rounds cannot be fewer, and a longer epoch would only hold up all other calls.
`testing/known-bugs/long-chain-takes-many-epochs.py` shows it.

**Attacked.** An independent check tried only reading the fix and running its test. The clock decides how many rounds an epoch gets,
but the plan records what was deferred, so a replay does not depend on it.
