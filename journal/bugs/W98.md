# W98: a call that computes between its guesses was set aside

**Found** by a review of the fix for [W93](W93.md), on real processes. It was never released.

**Seen.** A call read 40 wallets and computed for 80 ms, eleven times over. It was set aside if a run of its function had been interrupted in the last minute.

**Cause.** For that minute, a run got only about 50 ms after a guess. So each part was interrupted, and after four the call got no more guesses. It then found one wallet in each run, until its time was used up.

**Fix.** In that minute, a run now also gets four times the CPU time that it has used before its last guess. A loop on a guess has used none. Real work shows in the next run, which then gets enough.

| option | |
|---|---|
| Give a request its full time after its first interruption | Not built. Each call of [B38](B38.md) would hold up the cluster for over a second again |
| Remember how long the function's runs take | Not built. The run that finishes is often on another worker |

**Test.** `test_a_call_that_computes_between_its_guesses_commits_after_a_slow_one` in `python/tests/test_predictions.py`.

**Cost.** A function that computes and then loops on a guess is stopped later, but still within a quarter of `--call-time`.
