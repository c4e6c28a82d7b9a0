# W14: an aborted call's generator wrote to another key

**How it showed.** An aborted call left a generator in a reference cycle. The garbage collector ran its `finally` during a later call, which committed the write to its own key.

**Cause.** `self` is one object for all keys, and means whichever function is running on the thread.

**Fix.** While the collector runs, no function counts as running, and finalizers get context variables and a recursion limit of their own. One that uses a field gets a `RuntimeError`, which Python prints and ignores.

**Test.** `test_what_an_aborted_call_leaves_behind_cannot_change_a_later_one` in `python/tests/test_plain_python.py`.

**Cost.** None.

**Attacked.** An independent check tried the tests on Python 3.12.1 and 3.13.0, where the collector runs at other points, and read the paths on which a generator is freed without the collector. It found nothing.
