# W35: a cache answered for an argument that was only equal

**How it showed.** An independent check cached a pure function from a time to its date. A read with one offset made a later call with another offset book the wrong day, and the replay of that call stopped the cluster.

**Cause.** `functools` finds a result by `==`, which ignores a time's offset, a `Decimal`'s digits and a number's type. Which of the equal arguments came first depends on the worker.

**Fix.** A result that a function has computed keeps its arguments, and is used only if the new ones are identical, by the comparison that stored values get. Otherwise it is computed again and replaced. What was computed while loading is the same on every worker, and is still found by `==`.

**Test.** `test_a_cache_does_not_answer_for_an_argument_that_is_only_equal` in `python/tests/test_plain_python.py`.

**Cost.** A hit compares its arguments once more, unless it has a single `int` or `str`.

**Limits.** A class with an `__eq__` of its own is believed, unless it is a dataclass, a struct or of `attrs`. A cached result that a function changes is a global variable like any other.

**Attacked.** An independent check repeated calls with twelve kinds of argument, such as a bound method, a path and a frozen set. Each got the very object that the first call had returned.
