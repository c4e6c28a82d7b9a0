# W110: an aborted call's change stayed beside a `NamedTuple`

**Found** by a review of the fixes for [K11](K11.md), on real processes.

**Seen.** A function made a `NamedTuple`, lowered a module's price and aborted. The next call saw that price. So it went with an `enum.property` or the result of `urlparse`.

**Cause.** These counted as a library's state. A named tuple's `__new__` has a module that does not exist.

**Fix.** They are known to hide none, and so is any tuple without attributes.

**Test.** `python/tests/stateful_app.py` now has them, so `test_an_aborted_calls_change_to_a_global_is_not_seen` fails without the fix.

**Cost.** None.
