# W82: an `Abort` with another base could be caught

**Found** by an independent check of the fix for [W51](W51.md), on real processes.

**Seen.** A function caught a `class NoFunds(ShopError, Abort)`, and committed the credit that had come before it.

**Cause.** `Abort.__new__` notes each abort, but `Exception.__new__` came first and does not call it.

**Fix.** A subclass with another `__new__` gets one that notes the abort.

**Test.** `test_an_abort_cannot_be_caught` in `python/tests/test_direct_calls.py`.

**Cost.** None.

**Still open.** It can be caught if the first base also has an `__init_subclass__` that does not call `super()`. A metaclass would cover that, but would clash with `ABCMeta` in programs that work today.
`test_not_even_behind_a_base_that_hides_its_subclasses` is expected to fail.
