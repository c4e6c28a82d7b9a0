# W109: a set-up of a `dateutil` object was undone in part

**Found** by a review of the fixes for [K11](K11.md), on real processes.

**Seen.** With an `rruleset` or a logger's `level` as its flag, a set-up gave 119 and then 100.

**Cause.** The list of [W101](W101.md) had all of `dateutil` as constant. A level was noticed only through `setLevel`.

**Fix.** The list has only its time zones, and a logger's `level` is watched.

**Test.** Three more kinds in `python/tests/test_first_use.py`.

**Cost.** That of W101.

**Since then.** [Any change to a global now aborts](../globals.md#the-rule-any-change-aborts). This fix and its test are gone.
