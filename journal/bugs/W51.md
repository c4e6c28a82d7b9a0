# W51: an abort through `self` can be caught

**Found** by an independent check on real processes.

**Seen.** Three payments that aborted after a credit made 15 cents from nothing.

**Cause.** A call through `self` is a plain method call, so the engine never saw an error that the caller dropped.

**Fix.** `#[functions]` wraps each function and helper that takes `self` and returns a `Result`, under any name. An abort that leaves one, other than the outermost, unwinds to the engine.
Noting an abort where it is built would have made `ok_or(Error::new(..))` abort. Unwinding from the outermost method too would have slowed every abort.

**Test.** `an_abort_through_self_is_final` in `crates/epochwright/tests/ignored_errors.rs`.

**Cost.** One access to a thread-local for each method, which was not measured. A free function, or a method outside the `#[functions]` block, is not wrapped: its error is a plain value until it leaves a method.

## In Python

**Cause.** The same: `self.pay()` was a plain call, so `except Abort` or `except Exception` kept what the callee had done so far.

**Fix.** `_direct_calls.py` wraps every public function, and makes whatever leaves it the transaction's outcome. The frame also notes each `Abort` that is made while it runs.
If one of those has a traceback when the function returns, it was raised and caught, and the call aborts with it. One that is only built stays harmless.
A review of this fix found two gaps, which are closed. A module's constant `Abort` was not noted (`python/src/aborts.rs`). And text passed the check for an enum or a `Decimal`, but stayed text.

**Test.** `python/tests/test_direct_calls.py`.

**Cost.** A wrapper's frame for each call through `self`, which was not measured. It does not count towards the recursion limit.
