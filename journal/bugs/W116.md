# W116: an aborted call's change stayed beside a relative import

**Found** by an independent check of the fixes for [K11](K11.md), on real processes.

**Seen.** A function had `from .fees import FEE` in its body, lowered a module's price and aborted. The next call saw that price.

**Cause.** The import's level was ignored, so `fees` was taken for a library.

**Fix.** A relative import stays in the application's package, and so counts as no library's.

**Test.** `test_no_change_stays_for_a_relative_import_or_a_plain_use_of_python` in `python/tests/test_module_state.py`.

**Cost.** None.

**Since then.** [Any change to a global now aborts](../globals.md#the-rule-any-change-aborts). This fix and its test are gone.
