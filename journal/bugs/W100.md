# W100: a callee saw a field without its caller's change

**Found** by an independent check of the fix for [K11](K11.md), on real processes.

**Seen.** An account filled a field with a shallow copy of a module's template, and took 170 from its credit of 100. A call that came back still saw 100, so the sale committed.

**Cause.** A caller's mutable field is saved when a callee first uses it. By then the caller's changes to modules are set aside, also in the objects that the field holds.

**Fix.** While its field is saved, the modules are as that caller has left them (`as_left_at` in `python/src/module_state.rs`). So the callee's own changes to the template do not reach the field either.
Saving all fields before each call would have made a loop quadratic whenever its function has a cache.

A function that changes its template in this way also [counts on a global](../globals.md#counters), and aborts if it returns.

**Test.** `test_a_callee_sees_a_field_that_holds_a_global_as_its_caller_does` in `python/tests/test_module_state.py`.

**Cost.** Each such save compares the modules twice more.

**Since then.** [Any change to a global now aborts](../globals.md#the-rule-any-change-aborts). This fix and its test are gone.
