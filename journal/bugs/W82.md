# W82: an `Abort` with another base could be caught

**Found** by an independent check of the fix for [W51](W51.md), on real processes.

**Seen.** A function caught a `class NoFunds(ShopError, Abort)`, and committed the credit that had come before it.

**Cause.** `Abort.__new__` notes each abort, but `Exception.__new__` came first and does not call it.

**Fix.** A subclass with another `__new__` gets one that notes the abort. `__init_subclass__` found those, unless an earlier base had one that does not call `super()`.
So loading also goes through all subclasses, and from then on `__build_class__` shows each new one.

No hook shows a class that a running function makes by calling `type`, behind such a base, and a metaclass would clash with `ABCMeta`. But the class is among the subclasses of `Abort` until garbage is collected.
So those are searched before each collection in a function, and when it ends. A function that has made such a class aborts, and the message says how to make it instead.
At first the search ran as a callee does, which takes cached properties out of their objects for a while. So a collection reordered an object's attributes.

**Test.** `test_an_abort_cannot_be_caught` and the three tests after it, in `python/tests/test_direct_calls.py`.

**Cost.** Each run walks the application's subclasses of `Abort`, if it has any. A function that makes such a class aborts even if it never raises one.
