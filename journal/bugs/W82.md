# W82: an `Abort` with another base could be caught

**Found** by an independent check of the fix for [W51](W51.md), on real processes.

**Seen.** A function caught a `class NoFunds(ShopError, Abort)`, and committed the credit that had come before it.

**Cause.** `Abort.__new__` notes each abort, but `Exception.__new__` came first and does not call it.

**Fix.** A subclass with another `__new__` gets one that notes the abort. `__init_subclass__` found those, unless an earlier base had one that does not call `super()`.
So loading also goes through all subclasses, and from then on `__build_class__` shows each new one.

**Test.** `test_an_abort_cannot_be_caught` and the test after it, in `python/tests/test_direct_calls.py`.

**Cost.** None.

**Still open.** It can be caught if a running function makes the class by calling `type`, behind such a base. A metaclass would cover that, but would clash with `ABCMeta` in programs that work today.
The last case of `test_not_even_behind_a_base_that_hides_its_subclasses` is expected to fail.
