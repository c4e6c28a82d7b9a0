# K24: a client's argument can stall others

**Found** by a review of the documents' caveats.

**Seen.** A check of arguments that never ends held its gateway's thread for 2 s, or for 20 s if it blocked. A function that builds a set from a client's colliding integers takes quadratic time.

**Cause.** A gateway checked a call in the middle of reading its request, and could not put it aside. Python's hash of a number has no seed.

**Fix.** A check gets only its allowance on the thread that serves connections. If it needs more, it runs again on another thread and in another process, and only its own request waits (`slow_checks.rs`).
For the next second all of that token's checks go to other threads, so that many allowances do not add up.

A process whose brief check was stopped is replaced, since that check may be valid and in the middle of a library's first use. If the third process finds such a check quick, it is run to its end in the others too.
At first the third gave its own process away instead. An independent check found that after one slow argument, 75 of 100 valid calls then kept getting `retry`.

**Test.** `test_other_calls_do_not_wait_for_a_slow_check` in `python/tests/test_slow_checks.py`. It replaces an expected failure that measured only the reserve. The test after it has the slow first use.

**Cost.** A gateway with such checks has two more processes. A slow check is begun three times.

**Limits.** The later lines of its own batch still wait for a slow check, and so do other slow checks.

**Still open.** A set that a function builds cannot be watched, and a secret seed would not change the hashes of numbers. Such a call is [a slow call](K42.md) like any other, and is [set aside](../slow-calls.md). A `max_length` on the list prevents it.
We tried whether a gateway could refuse lists that would collide in a set, as it does for declared sets. But a function hashes what it computes. 20,000 strings made a set in 2 ms, and `{int(it) for it in texts}` took 4.9 s.
So did harmless-looking integers after `// 100` or `>> 16`. For any check of arguments there is such a function, so only the limits on a call's time can bound it.
`test_colliding_numbers_do_not_slow_a_function_that_builds_a_set` is expected to fail.
