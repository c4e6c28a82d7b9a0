# W156: W147 remains for a row that is an `OrderedDict`

**Found** by a review of the fix for [W147](W147.md), on real processes. fb3f8a36 has it too.

**Seen.** With such rows, a sale committed at an aborted call's price, and no worker restarted.

**Cause.** That fix takes a stamp that differs for a write only if the stamp covers nothing but a dict's version. An `OrderedDict`'s also covers its body.

**What was left.** A read may rebuild the index in that body, and would then cost a restart. The version would have to be compared by itself, which has not been tried.

**Final fix.** [Any change to a global now aborts](../globals.md#the-rule-any-change-aborts). All rows are compared after every function, and a table that is too large for that is refused at load. `test_no_callee_can_put_a_tables_row_back_however_busy_its_worker` is in `python/tests/test_module_state.py`.
