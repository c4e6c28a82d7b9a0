# V10: one argument stopped a Python gateway

**How it showed.** An independent check sent one short argument, and the gateway answered nothing more. In one case an enum's `_missing_` ran a slow pattern. In the other a `__post_init__` called `int(Decimal("1e9999999"))`.

**Cause.** The time limit of [V6](V6.md) covered only `__post_init__` and patterns, and works through a signal.

**Fix.** It also covers `_missing_`, and the hooks and validators of `attrs`.
Before any of those runs, the gateway walks the JSON along with its types, and rejects a `Decimal` that would have over 4,300 digits when written out. That is Python's own limit for reading an `int`.

**Test.** `test_a_slow_check_gets_retry_and_other_calls_go_on` in `python/tests/test_slow_checks.py`, and `test_a_huge_decimal_is_found_however_it_is_written` after it.

**Cost.** The checks of such functions pass between two threads. They can no longer be sent `1e9999` as a `Decimal`. The walk took 0.03 s for each MB of ordinary records, and up to 0.35 s if each has a text that looks like an exponent.

**Still open.** Other C code that ignores signals holds the interpreter's lock until it ends. Stopping it takes a separate process for checks, which has not been tried. `testing/known-bugs/huge-decimal-stops-a-gateway.py` shows it with a check that makes the `Decimal` from a text.
