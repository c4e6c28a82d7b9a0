# W118: more set-ups on first use were undone in part

**Found** by a review of all of the fix for [K11](K11.md), and shown on real processes.

**Seen.** Equal calls committed 119, 100 and 100, since a set-up's table was emptied while its flag stayed set.

**Cause and fix.** Each flag was neither watched nor known to be out of sight.

| the flag was | now |
|---|---|
| in a library's decorator, such as a `once` | A function is a library's if its code is, whatever its `__module__` says. |
| in a library's list or dict that the application had imported by name, in `sys.path`, or among an enum's new members | Those count as a library's state. |
| a queue in a closure that had a second name, or behind one of a table's over 200 functions | Each name leads to all that the first does, and each function in a table is followed. |
| a class's `__instance__`, or an attribute that only `setattr` names | An attribute is watched if the application's code mentions it, also as a string. |
| on a logger or a module of Python that only a function asks for, or in the `threading.local` of a late import | Those are watched. Beyond 200 such loggers, `getLogger` counts as reaching a library's state. |

**Test.** `test_nor_is_one_that_is_hard_to_follow` in `python/tests/test_first_use.py`.

**Cost.** An aborted call's changes stay for more functions, such as those under a library's decorator.

**Still open.** A search by names cannot be complete. It misses a flag on one of Python's own classes, and one in a library that only a computed import reaches.
`test_nor_is_one_whose_flag_is_on_a_class_of_python` is expected to fail. Three ways would end the whole kind, and we built none:

| way | why not |
|---|---|
| Undo nothing. | Any aborted call's change would be seen again, and global counters would issue duplicates. |
| Undo nothing for a function that uses any module of Python. | Nearly all do, if only for a `Decimal` or a log line. |
| Run the function a third time after the undo, and let the changes stay if it does not make them again. | Most runs that set something up end early, to wait for another worker's entity, and those cannot be repeated. [It also sets a library up twice](../globals.md#why-the-rest-stays). |
