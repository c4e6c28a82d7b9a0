# V10: one argument stopped a Python gateway

**How it showed.** An independent check sent one short argument, and the gateway answered nothing more. In one case an enum's `_missing_` ran a slow pattern. In the other a `__post_init__` called `int(Decimal("1e9999999"))`.

**Cause.** The time limit of [V6](V6.md) covered only `__post_init__` and patterns, and works through a signal.

**Fix.** It also covers `_missing_`, and the hooks and validators of `attrs`.
Before any of those runs, the gateway walks the JSON along with its types, and rejects a `Decimal` that would have over 4,300 digits when written out. That is Python's own limit for reading an `int`.

**Test.** `test_a_slow_check_gets_retry_and_other_calls_go_on` in `python/tests/test_slow_checks.py`, and `test_a_huge_decimal_is_found_however_it_is_written` after it.

**Cost.** The checks of such functions pass between two threads. They can no longer be sent `1e9999` as a `Decimal`. The walk took 0.03 s for each MB of ordinary records, and up to 0.35 s if each has a text that looks like an exponent.

**A second fix.** Other C code that ignores signals still held the interpreter's lock until it ended, as when a check made the `Decimal` from a text. Now such checks run in another process (`_check_limit.py`).
The signal still stops most. Otherwise the gateway has that process killed about 40 ms of CPU time later, and the call gets `retry`. So does a call whose check crashes.
A new process is forked from a template, which was forked from the gateway before that had threads or sockets. Both end with the gateway. The limit now also covers a record's own `__hash__` and `__eq__`, and a dataclass's descriptors.
The tests are `test_so_does_one_that_no_signal_stops_and_its_process_ends_with_the_gateway` and the two after it.

It costs a gateway with such checks two more processes, which share most of its memory, and a message each way for each check. A replaced process starts with empty caches.
On a busy machine, one gateway took 15,000 to 19,000 calls a second of a function with a trivial `__post_init__`, where it had taken about 35,000. Other functions are as fast as before.

**Limits.** Threads that the application started while it loaded are not in the forked process, so a check that waits for one always gets `retry`. A gateway whose template was killed exits at its next such check.
Other calls still wait for a slow check, up to the reserve: 2 s of CPU time, or 20 s if it blocks.

**Attacked.** The author of the second fix had four clients send 160 different huge numbers, and each got `retry`. Other calls waited 3.2 s at most. The checking process was also killed and frozen from outside, and calls went on.
An independent check killed, stopped and upgraded such a gateway, whose application had a thread, pydantic and NumPy. The two processes held no port, and 12 to 20 MB each. It found four faults, which are mended:

- The CPU time of NumPy's spinning threads was charged to the check, so a valid call got `retry` for 8 s. Now only the main thread's counts.
- A process that was killed from outside cost the whole reserve, so the next call waited 8 s. Now it costs the time that was used.
- If all three processes were frozen and the gateway was then killed, `up` took the template for the gateway, and never restarted that. Now the kernel kills both with their parent.
- Such calls were over four times slower than before, at 8,000 a second. The gateway's threads now ask the process themselves, in turn.

A further check sent 4,000 valid and invalid calls from 24 threads while it killed the checking process ten times. Each got its own answer. A slow valid check passed, and calls went on after the template was killed. The test with three frozen processes fails without its fix.
