# B2: takes from a linked list needed 27 to 45 epochs

**How it showed.** 800 calls each read the entity that the call before had named. The last took about the square root of 1,600
epochs.

**Cause.** Each needs a round of the serial lane, and an epoch had only one round more than the epoch before.

**Fix.** The rounds that a transaction gets are multiplied by eight with each stall, until the lane has held up the epoch for a
second. Late rounds make dry runs of only a few of the waiting calls.

**Test.** `a_queue_in_which_each_call_needs_a_round_finishes_in_few_epochs` in `crates/engine/tests/limits.rs`.

**Cost.** The rounds are the same in number, but come together: other calls may wait for a second in such an epoch.

**Still open.** A queue that needs more rounds than fit in a second takes one more epoch for each further second. `testing/known-bugs/long-chain-takes-many-epochs.py` shows it.
No bound on both is possible. Only running a call tells the next call's key, so n calls whose entities are on other workers take n round trips, one after another. Finishing them in a fixed number of epochs
makes an epoch as long as the chain, and every other call waits for that. The calls themselves would finish no sooner.

**A long read beside many writes** had the same cause. It found its keys one after another, owners dropped its state once they held 64 MiB of old versions, and it started again from nothing until it got `retry`.
It now starts again by fetching at once all the entities that it had come to, so each attempt gets further, and the last needs its state only while those copies are sent.
The test is `a_long_read_finishes_while_more_is_overwritten_than_owners_can_keep` in `crates/engine/tests/limits.rs`.

A read could still get `retry` if its keys kept changing as well. That is [K53](K53.md).
A read of one state that takes any time needs either all that is overwritten in that time, or no writes. So with bounded memory, either it or the calls must give way. Sent as a call, it finishes.

One attempt let the calls give way, and was undone. A read that had started again held up the next epoch for up to a second, outside its time budget. That finished a quick read whose keys keep changing, but not a slow one. It is [back, with a ration](K53.md).

**Attacked.** An independent check tried only reading the fix and running its test. The clock decides how many rounds an epoch gets,
but the plan records what was deferred, so a replay does not depend on it.
A later check ran the long read's test and the engine's tests of serializability, and read that a restarted read takes all its copies from one state.
A third check sent one slow read in every epoch, beside the test's large writes. Once owners hold their 64 MiB, almost every epoch drops some read's state, and each read had its own second.
So 30 of the next 48 epochs took 1.1 s instead of 0.1 s, in up to 42 steps: a client that may only read could slow every call and timer for as long as it liked. That is why the attempt was undone. Both tests now also check that the read adds no step.
