# W16: the recursion limit depends on caches

**How it showed.** A call 985 frames deep that used a regular expression aborted with `too_deep`, and committed once another call had compiled the pattern.

**Cause.** Filling a cache takes frames that using it does not.

**Fix.** Imports, compiling regular expressions, `strptime` and the garbage collector's finalizers run with a limit of their own.

**Test.** `test_filling_a_cache_does_not_count_towards_the_recursion_limit` in `python/tests/test_plain_python.py`. The test of replays at the limit in `test_cluster.py` now uses a cache of its own, since that of `re` no longer has the effect.

**Cost.** One more call for each use of a function of `re`.

**Still open.** Any other cache, in a library or in Python itself, can still move the limit by the frames that filling it takes. The runtime cannot tell those frames from the function's own. The same holds for Rust's stack. Either reply is final, and replays keep it.
One idea is left, and was not tried: to run such a call once more with a higher limit, only to fill the caches, and then for real. It would let a runaway recursion that now aborts at once run on until it stops its worker.
