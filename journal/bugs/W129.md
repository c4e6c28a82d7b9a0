# W129: an aborted call's change stayed beside `setattr`

**Found** by a review of the fix for [W115](W115.md), on real processes. It was never released.

**Seen.** A function logged a line, called `setattr` on `self`, lowered a module's price and aborted. The next call saw that price.

**Cause.** Any `setattr` beside any library's module counted as an assignment to that module.

**Fix.** It counts only if its first argument starts with the module's or the class's name.

**Test.** `test_no_change_stays_for_a_relative_import_or_a_plain_use_of_python` in `python/tests/test_module_state.py`.

**Cost.** None.

**Limits.** `calendar.month_name` is a library's object, so changes [stay](K11.md) beside it. A memo whose keys come from `id()` fails its trial, and stays too.

**Since then.** [Any change to a global now aborts](../globals.md#the-rule-any-change-aborts). This fix and its test are gone.
