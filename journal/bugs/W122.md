# W122: more ways to catch an `Abort` and commit

**Found** by an independent check of the fix for [W82](W82.md), on real processes.

**Seen.** A function's write committed if `getattr(card, "limit", 0)` swallowed a `class Missing(AttributeError, Abort)`. So it did if the function caught a module's constant, whose class had a base that hides its subclasses.

**Cause.** A traceback is the sign that an abort was raised, and only a handler in Python sets it. The constant was made before its class had been found.

**Fix.** Making an abort that is also an `AttributeError` or a `StopIteration` counts as raising it. If loading has made hidden classes, their instances are searched for once.

**Test.** `test_nor_if_it_is_a_constant_or_no_handler_runs` in `python/tests/test_direct_calls.py`.

**Cost.** A function that makes such an abort and never raises it aborts too.

**Still open.** An abort has no traceback if `assertRaises` has taken that away, if it was raised only inside an `ExceptionGroup`, or if C code swallowed a module's constant or an `IndexError`.
Python 3.11 has no hook for `raise` short of tracing every function. To count each abort that is made would fail programs that return one, or keep one for later. The test's last case is expected to fail.
