# B49: a loop of calls through `self` was quadratic

**Found** by an independent check of the fix for [W79](W79.md), on real processes.

**Seen.** A loop passed one list to a method that appended to it. With 1,000 lines, a call that had taken 10 ms was set aside after 6 s.

**Cause.** Each call walked its whole argument in Python.

**Fix.** A run remembers the large values that have passed a hint, and checks only what a list or a dict has gained at its end (`_same_objects.py`).

**Test.** `test_a_loop_walks_a_large_argument_once_and_then_only_what_it_gains` in `python/tests/test_direct_calls.py`.

**Cost.** A part of a wrong class that is put into the middle of such a value reaches the callee. It is refused when the value is stored or sent. Constraints are checked in full each time, as they always were.
