# W101: a set-up on first use was still undone in part

**Found** by an independent check of the fix for [K11](K11.md), on real processes.

**Seen.** Equal calls committed 119 and then 100, if a frozen row of a large table kept the flag of its own set-up. A module's `sha256` object was salted again in each call.

**Cause.** Neither was watched, and neither counted as state that is not watched. Every instance from a package whose functions keep no state was taken to have none.

**Fix.** An instance now counts as such state unless its class is on a list of those that hide none (`_known_classes.py`). So a class that is missing there lets changes stay, and cannot make a correct program answer wrongly.
Frozen rows count for code that can force a change, as with `object.__setattr__`. A lock, an exception's members, a context variable's default, a logger's `propagate` and a frozen struct outside tables are now watched.

**Test.** `python/tests/test_first_use.py` tries 27 kinds of object, each as the flag and as what is set up, against plain Python. Before the fix, 41 of the 54 differed.

**Cost.** An aborted call's changes stay for more functions.

**Limits.** What Python's own modules and classes hold is still known only from a list of their setters, such as `setLevel`. A set-up that keeps its flag elsewhere in one of those is undone in part.

**Since then.** [Any change to a global now aborts](../globals.md#the-rule-any-change-aborts). This fix and its test are gone.
