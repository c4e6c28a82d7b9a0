# B90: making an instance of a protocol's subclass always aborted

**Found** by [a check of the new rules](../rules-check.md).

**Seen.** With `class FlatFee(Fee)`, where `Fee` is a `typing.Protocol`, `FlatFee()` aborted each call: "a function may not change `FlatFee.__init__`". Nothing in the program changed that.

**Cause.** If such a class has no `__init__`, `typing` finds one on first use and stores it in the class.

**Fix.** That is undone without an abort. Doing it while loading would change which `__init__` a further subclass with two bases gets.

**Test.** `test_what_changes_nothing_commits` in `python/tests/test_module_state.py`.

**Limits.** A `__del__` that changes a global also aborts. If its object was in a cycle, that hits whichever function the collector interrupts, and not the one that made it. No call sees the change.
