# B38: a call was interrupted once for each of its guesses

**Found** by an independent check of [H62](H62.md), on real processes. It came from that fix.

**Seen.** A reader of 600 feeds, which takes a millisecond on real rows, took 47 to 63 s. Before that fix it took 7 s and a recovery.

**Cause.** An interrupted run fetched the feeds that it had come to. The next run guessed at the next feed, and looped for another 75 ms.

**Fix.** A worker gives no more guesses to a request that it has interrupted four times. Once was [too few](W93.md).

**Test.** `a_call_is_not_interrupted_at_each_of_its_guesses` in `crates/engine/tests/interrupts.rs`.

**Cost.** Such a call finds its entities one at a time, unless it uses `all` or `gather`.
