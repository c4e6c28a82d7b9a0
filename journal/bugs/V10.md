# V10: one argument stopped a Python gateway

**How it showed.** An independent check sent one short argument, and the gateway answered nothing more. In one case an enum's `_missing_` ran a slow pattern. In the other a `__post_init__` called `int(Decimal("1e9999999"))`.

**Cause.** The time limit of [V6](V6.md) covered only `__post_init__` and patterns, and works through a signal.

**Fix.** It also covers `_missing_`, and the hooks and validators of `attrs`.
Before any of those runs, the gateway walks the JSON along with its types, and rejects a `Decimal` that would have over 4,300 digits when written out. That is Python's own limit for reading an `int`.

**Test.** `test_a_slow_check_gets_retry_and_other_calls_go_on` in `python/tests/test_slow_checks.py`, and `test_a_huge_decimal_is_found_however_it_is_written` after it.

**Cost.** The checks of such functions pass between two threads. They can no longer be sent `1e9999` as a `Decimal`. The walk took 0.03 s for each MB of ordinary records, and up to 0.35 s if each has a text that looks like an exponent.

**A second fix.** Other C code that ignores signals still held the interpreter's lock until it ended, as when a check made the `Decimal` from a text. Now such checks run in another process (`_check_limit.py`).
The signal still stops most. Otherwise the kernel ends that process 40 ms of CPU time later, or the gateway does if the check is blocked, and the call gets `retry`. So does a call whose check crashes.
A new process is forked from a template, which was forked from the gateway before that had threads or sockets. Both end with the gateway. The limit now also covers a record's own `__hash__` and `__eq__`, and a dataclass's descriptors.
The tests are `test_so_does_one_that_no_signal_stops_and_its_process_ends_with_the_gateway` and the one after it.

It costs a gateway with such checks two more processes, which share most of its memory, and a message each way for each check. A replaced process starts with empty caches.

**Limits.** Threads that the application started while it loaded are not in the forked process, so a check that waits for one always gets `retry`. A gateway whose template was killed exits when it next needs it.
Other calls still wait for a slow check, up to the reserve: 2 s of CPU time, or 20 s if it blocks.

**Attacked.** Only by the author of the second fix. Four clients sent 160 different huge numbers, and each got `retry`. Other calls waited 3.2 s at most. The checking process was also killed and frozen from outside, and calls went on.
