# B47: a slow read that was polled stopped being answered

**Found** by a review of the fix for [H62](H62.md), on real processes. It was never released.

**Seen.** A read added up 3,000 wallets and then computed for 0.7 s. It was answered four times, and then got `retry` each time.

**Cause.** A request gets no guesses after four interruptions. All reads with the same arguments share a hash for an hour, and each was interrupted once.

**Fix.** A read's interruptions are forgotten when it ends.

**Test.** `a_slow_read_that_is_polled_keeps_its_guesses` in `crates/engine/tests/interrupts.rs`.

**Cost.** None.
