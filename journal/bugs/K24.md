# K24: a client's argument can stall others

**Found** by a review of the documents' caveats.

**Seen.** A check of arguments that never ends holds its gateway's thread for 2 s, or for 20 s if it blocks. A function that builds a set from a client's colliding integers takes quadratic time.

**Cause.** A gateway checks a call in the middle of reading its request, and cannot put it aside. Python's hash of a number has no seed.

**Still open.** No fix was built.

- The check could go on in the background while its call gets `retry`. But the guide promises that a valid check of up to 2 s passes, also for a client that never repeats. So the gateway must learn to wait for a check without holding its thread.
- A set that a function builds cannot be watched, and a secret seed would not change the hashes of numbers. Such a call is a slow call like any other, and is [set aside](../slow-calls.md). A `max_length` on the list prevents it.

**Test.** `test_an_endless_check_holds_other_calls_only_briefly` in `python/tests/test_slow_checks.py` is expected to fail.
