# K20: declarations that Python did not enforce

**Found** by the review of [declarations](../declarations.md), which listed them as left.

**Seen.** `self.add("5")` ran although `add` takes an `int`. A `@read_only` function that another entity called could change anything through a call of its own. `Box[int]` let a negative number in, although its parameter's bound was positive.

**Cause.** A call through `self` checked only constraints. A callee did not know who had called it. A type argument replaces its parameter's bound.

**Fix.** A call through `self` checks every hint, as [W79](W79.md) describes.
A type argument is refused at load unless its constraints imply its bound's, place by place, since msgspec reads a nested record's hints by itself.
At first that compared annotations with `==`, which refused a tighter bound and an equal `Field`, and accepted a constraint in the wrong place.

A `@read_only` function asks each callee whether it has changed anything, by a mark on the arguments, and aborts when it returns (`python/src/read_only.rs`).
In a first attempt the callee aborted at once. A read that changed something and then aborted was so rejected, where the contract says `aborted`, and that was undone.

Through `self`, it could still change a list in place that its caller had read, since that looked like the caller's own change. Such fields are now encoded before and after the call.

**Test.** `test_an_abort_cannot_be_caught`, `test_what_a_read_only_function_calls_may_change_nothing` and the tests after it, in `python/tests/test_direct_calls.py`.

**Cost.** Such programs now abort or do not load. A `@read_only` function waits for the calls whose results it ignores.

**Limits.** A result that its caller ignores is checked only against constraints. No code can see it.

**Still open.** Encoding a field around every call makes a loop over it quadratic, and would get correct calls set aside. So after 256 KiB in a run, only a function's first, second, fourth call and so on are checked.
A change in another call commits as the caller's own would. It is saved with the transaction, and the reply is the one that the code gives, so only the abort is missing.

To tell whose change it was, the runtime must either look at the whole value around each call, or be told of each write.

| way | why not |
|---|---|
| Look at the value. | Any part that it skips may be the one that changed. Encoding a list of 10,000 records around each of 10,000 calls would take 15 s, by the time of 50 encodings, and `--call-time` is 2 s. A quicker comparison only moves that size. |
| Be told. | Python has no hook for a write to a list. A subclass changes `type(items)`, misses C code such as `heapq`, and cannot replace a list that the caller has made and still holds. |
| Abort once the checks cost too much. | That fails every correct loop of that size. |

`test_not_even_once_in_a_long_loop` is expected to fail.
