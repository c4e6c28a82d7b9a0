# K60: 17 balances of a sale were never explained

**Found** by `bench`'s check of [a sale on many machines](../whole-sale.md#the-failed-check).

**Seen.** 68 closing balances differed from the model. A stray second run, which deposited into the same wallets, explained 51. No history had been saved.

**Cause.** Very likely the same run. An independent check ran 4.56 million purchases with a stalled store and a lost zone, and saw no deposit lost or repeated.
It also saw that a stopped second run's deposits waited in the log, and committed later. That run opens 192,000 wallets at once, and we had read only the first 60,000. This is no proof.

**Fix.** None in the system. Whenever its check fails, `bench` now saves its history in `TMPDIR` and names the file, so the next such failure can be traced.

**Test.** `only_a_failed_check_leaves_its_history_behind`, in `examples/larkspur/bench/tests/runs.rs`.

**Cost.** A file for each failed check.
