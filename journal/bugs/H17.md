# H17: a late import made a replay differ

**How it showed.** A module that sets `decimal`'s rounding, or reaches the recursion limit while it loads, changed only the call that first imported it. The replay differed, and the cluster stayed down.

**Cause.** The module's top level ran as a part of that call, with its context variables and its recursion limit.

**Fix.** What the application's functions import is imported while it loads. An import that still happens in a call, such as a library's, runs apart from it: with its own context and limit, and without the call's frame.

**Test.** `test_the_first_call_to_import_a_module_is_like_the_others` in `python/tests/test_plain_python.py`, and `handlers` in `python/tests/test_sources.py`.

**Cost.** Importing inside a function no longer saves time or memory at the start.

**Still open.** A module whose name is computed with no constant beginning, and a library's own late import, still run in the first call. If they change a global variable that functions read, that is a use of global variables.
