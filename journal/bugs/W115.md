# W115: a set-up whose flag a library keeps was undone in part

**Found** by an independent check of the fixes for [K11](K11.md), on real processes.

**Seen.** Equal calls committed 119, 100 and 100, as in [W118](W118.md). One that made a class and summed over `__subclasses__()` gave 119, 138 and 157.

**Cause.** A search by names decided what could be undone, and took what no list had for harmless. Four reviews each found more that it missed.

**Fix.** An undo is now tried before it stands. The function runs once more from the undone state, on the record of its first run. It must change the same places again, to the same sizes and integers.
If it does not, it has skipped its set-up or failed in it. The first run's changes then come back and stay, as in fb3f8a36. If it has called another entity since its change, that run does not count, as in [W119](W119.md).
This asks nothing of where the flag is. It works for a run that was stopped too, since [its stops are recorded](W126.md).

The search is also stricter. `module.member` counts as `from module import member` does, so no list names `sys.path` and the like. A computed import, and an assignment to a library's module or class, count as reaching its state.

**Test.** `test_nor_is_one_that_is_hard_to_follow` in `python/tests/test_first_use.py`. Only the trial passes the cases of a helper and of an abstract base.

**Cost.** One more run for each function and set of changed places, once on each worker. An aborted call's changes stay for more functions, such as those that use `import_module`.

**Limits.** There is no trial beside a thread, after 16 MiB of reads, for a gateway's validators, or after a run that has [computed or slept](W138.md) for over half a second, which could otherwise exceed `--call-time`.
A trial that has passed is not repeated, so it misses another set-up that later changes the very same places. [W118](W118.md) has what it cannot see.

**Since then.** [Any change to a global now aborts](../globals.md#the-rule-any-change-aborts). This fix and its test are gone.
