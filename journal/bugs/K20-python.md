# K20: declarations that Python did not enforce

**Found** by the review of [declarations](../declarations.md), which listed them as left.

**Seen.** `self.add("5")` ran although `add` takes an `int`. A `@read_only` function that another entity called could change anything through a call of its own. `Box[int]` let a negative number in, although its parameter's bound was positive.

**Cause.** A call through `self` checked only constraints. A callee did not know who had called it. A type argument replaces its parameter's bound.

**Fix.** A call through `self` checks every hint.
A type argument that lacks its bound's constraints is refused at load, since msgspec reads a nested record's hints by itself.

**Test.** `test_an_abort_cannot_be_caught` and the last two tests in `python/tests/test_direct_calls.py`.

**Cost.** Such programs now abort or do not load.

**Still open.** `@read_only` is not enforced in callees, nor through `self`. A mark on the callees' arguments was built in b14f2a4f and undone: a review found that a read which changes something and then aborts was rejected, where the contract says `aborted`. `test_what_a_read_only_function_calls_may_change_nothing` is expected to fail.

A result that its caller ignores is checked only against constraints. No code can see it.
