# H19: a callee saw its caller's exception

**How it showed.** A function that stored `traceback.format_exc()` gave one text under a caller's `except` block, and another when its owner ran it alone. A replay on other workers halted.

**Cause.** The exception that is being handled belongs to the thread, and a callee may run on its caller's thread.

**Fix.** All application code starts with an empty stack of handled exceptions. Clearing the current one is not enough, because Python looks past a running generator. So the thread's pointer to that stack is replaced. Its place is found at import, as the recursion counters' is.
The stack of frames leaked in the same way, so `traceback` now stops at a call between entities.

**Test.** `test_a_function_does_not_see_its_callers_exception` and `test_nor_its_callers_stack`, in `python/tests/test_plain_python.py`.

**Cost.** None.

**Limits.** A function that follows `f_back` by hand still reaches the frames of a caller on the same thread. Like `id()`, that looks at the process and not at the call, and the guide rules it out.

**Attacked.** An independent check tried the tests on Python 3.12.1 and 3.13.0, whose thread states differ from 3.11's, and they passed. No later version was at hand.
