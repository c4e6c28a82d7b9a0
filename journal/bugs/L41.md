# L41: a change to what was passed through `self` was lost

**Found** by an independent check of the fix for [W79](W79.md), on real processes.

**Seen.** `self.credit(self.owed, ...)` committed a debit without its credit, if the `dict[str, Decimal]` held the `int` 0. So it went with a result that was a field.

**Cause.** A value that lacks its declared classes is converted, which copies it. Nothing noticed a change to the copy.

**Fix.** An `int` in a collection fits a `Decimal`, as it does in a field. Any other copy of a mutable value is watched, and a change to it aborts the call.
An argument is watched until its callee returns. It and a result are watched to the end of the run, if something else then holds the original.
At first only a result was, and an independent check lost a change to a part of the argument that the callee had returned.

To convert in place would put a `Decimal` into the caller's `list[str]`. To refuse every such value would fail programs that only read it.

**Test.** `test_a_change_to_what_was_passed_is_kept_or_aborts` in `python/tests/test_direct_calls.py`.

**Cost.** One more copy of such a value. A callee that changes a converted argument aborts, even if its caller no longer needs the original.

**What was left.** Under a type with a validator, a value is still replaced by what validation makes of it.
A change after the callee has returned is not noticed if only a local variable had the original.

**What was left.** An `int` in a collection of `Decimal`s now reaches the callee as an `int`, as it did in fb3f8a36, so dividing it gives a `float`. Converting it takes a copy, and would abort the correct program above.
A callee can get the caller's list as it is, a copy, that list with other items, or an abort. Putting `Decimal`s into it, even only during the call, breaks a callee that also reads it as the caller's `list[int]` field, and a copy that is written back hides the callee's changes from that field meanwhile.
So only the first keeps the results of correct programs. The value then arrives as it was given, with the same classes.

**Final fix.** A mutable value that lacks its declared classes [is refused](../passed-values.md#between-functions-nothing-is-converted), also for an `int` among `Decimal`s. So no copy is made or watched. `test_whole_numbers_in_a_list_of_decimals_never_divide_as_floats` is in `python/tests/test_direct_calls.py`.
