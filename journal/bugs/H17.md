# H17: a late import made a replay differ

**How it showed.** A module that sets `decimal`'s rounding, or reaches the recursion limit while it loads, changed only the call that first imported it. The replay differed, and the cluster stayed down.

**Cause.** The module's top level ran as a part of that call, with its context variables and its recursion limit.

**Fix.** What the application's functions import is imported while it loads. An import that still happens in a call, such as a library's, runs apart from it: with its own context and limit, and without the call's frame.

**Test.** `test_the_first_call_to_import_a_module_is_like_the_others` in `python/tests/test_plain_python.py`, and `handlers` in `python/tests/test_sources.py`.

**Cost.** Importing inside a function no longer saves time or memory at the start.

**Limits.** A module whose name is computed with no constant beginning, and a library's own late import, still run in the first call, though apart from it. So does every late import in the test kit. That matters only if the module changes a global variable that functions read, which the guide rules out.

**Attacked.** An independent check tried a script that only an unused `main` imports, and every node ran it at its start. Now a plain function that nothing names has its imports put in the version without running them, unless the application looks functions up by name
(`test_loading_does_not_run_a_script_that_no_call_can_reach`). The tests also ran on Python 3.12.1 and 3.13.0.
