# B33: a public function turned internal

**Found** by an independent check of an upgrade from cd38d0cb.

**Seen.** Clients could no longer call a function under `@afterwards(audit)`, where `audit` is `@internal`. The mark `@read_only` spread in the same way.

**Cause.** [V12](V12.md)'s fix took every function that a wrapper holds for the one that it wraps.

**Fix.** Only the wrappers around the decorated function count. That is the `def` with the member's own name, or else what `functools.wraps` points to.
If neither shows it, all still count, which errs on the safe side.

**Test.** `test_a_decorator_that_mentions_a_function_does_not_pass_on_its_marks` in `python/tests/test_direct_calls.py`.

**Cost.** None.
