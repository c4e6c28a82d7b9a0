# W118: more set-ups on first use were undone in part

**Found** by a review of all of the fix for [K11](K11.md), and shown on real processes.

**Seen.** Equal calls committed 119, 100 and 100, since a set-up's table was emptied while its flag stayed set.

**Cause.** Each flag was neither watched nor known to be out of sight.

**Fix.** Each is now one or the other.

| the flag was | now |
|---|---|
| in a library's decorator, such as a `once` | A function is a library's if its code is, whatever its `__module__` says. |
| in a library's list or dict that the application had imported by name, in `sys.path`, or among an enum's new members | Those count as a library's state. |
| a queue in a closure that had a second name, or behind one of a table's over 200 functions | Each name leads to all that the first does, and each function in a table is followed. |
| a class's `__instance__`, or an attribute that only `setattr` names | An attribute is watched if the application's code mentions it, also as a string. |
| on a logger or a module of Python that only a function asks for, or in the `threading.local` of a late import | Those are watched. Beyond 200 such loggers, `getLogger` counts as reaching a library's state. |

**Test.** `test_nor_is_one_that_is_hard_to_follow` in `python/tests/test_first_use.py`.

**Cost.** An aborted call's changes stay for more functions, such as those under a library's decorator.

**What was left.** The trial of [W115](W115.md) notices a hidden flag. But if the flag is watched and what it sets up is hidden, the set-up runs again in each call, and only the search by names can prevent that.
It misses a helper that is handed one of Python's own classes or a logger of loguru and changes it, and a setter of Python's that no list has. We built none of these:

| way | why not |
|---|---|
| Undo nothing. | Any aborted call's change would be seen again, and global counters would issue duplicates. |
| Undo nothing for a function that uses any module of Python. | Nearly all do, if only for a `Decimal` or a log line. |
| Let the changes stay if the trial's result differs. | The trial [has then added the tax twice](../globals.md#why-the-rest-stays), for good. |

**Final fix.** [Any change to a global now aborts](../globals.md#the-rule-any-change-aborts), in every call, and says to use a field or `functools.cache`. The second run and the search by names are gone, with their tests. `test_a_set_up_a_counter_and_a_cache_abort_alike` is in `python/tests/test_module_state.py`. A flag in a library's module is [what is left of K11](K11.md).
