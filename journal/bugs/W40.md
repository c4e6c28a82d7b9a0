# W40: a function that used a `HashMap`'s order stopped the cluster after a crash

**How it showed.** A Rust function broke a tie by the order of a local `HashMap`. The cluster halted in 4 of 12 kills of one worker, and in 7 of 8 crashes of all.
The only way on, `--accept-replay-through`, changed committed replies in 5 of 7 cases. The sampled second run only logged.

**Cause.** A recovery ran answered calls again whenever no worker's memory had their writes. That was so for the last epoch after most failures, and for all epochs after a crash.

**Fix.** [Every epoch's outputs are in the log before its cut](../recorded-outputs.md), and a recovery applies them. Nothing rests on the sampled second run any more, so its message is a warning about conflicts and side effects.

**Test.** `testing/apps/rogue/tests/containment/outputs.rs` uses a random hasher, the clock, the environment, a file, two kinds of static and an address, and then kills one worker and all.
The simulator's `--fickle` run lets functions act differently in each view. The original script kept all 300 winners through three crashes.

**Cost.** Under load, a call waits for one more append, and the log takes 1.85 times the bytes.

**What remains.** Epochs that an earlier release left after a crash have no outputs. They are replayed under their digests, and can still stop the workers. `--accept-replay-through` stays for that, and for a build that has been lost.
