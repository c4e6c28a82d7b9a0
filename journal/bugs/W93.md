# W93: a slow call was set aside after one interruption

**Found** by a review of the fixes for [H80](H80.md) and [B38](B38.md), on real processes. It came from them.

**Seen.** A function debited a wallet, computed for 0.8 s, and credited 20 wallets. Three of six such calls were set aside.

**Cause.** The computation was interrupted, since the debit was a guess. The request then got no guesses at all, so it found one wallet in each run, until its time was used up.

**Fix.** Only the calls before the interruption must really run. The run goes on past later ones, and they cause no second interruption. Results are still guessed until the fourth.

**Test.** `a_slow_call_needs_few_runs_after_its_interruption` in `crates/engine/tests/interrupts.rs`.

**Cost.** A loop behind an abort is not interrupted if the same request was interrupted before that call. It costs a recovery, like the other cases of [H62](H62.md).
