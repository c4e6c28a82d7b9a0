# V10: one argument stopped a Python gateway

**How it showed.** An independent check sent one short argument, and the gateway answered nothing more. In one case an enum's `_missing_` ran a slow pattern. In the other a `__post_init__` called `int(Decimal("1e9999999"))`.

**Cause.** The time limit of [V6](V6.md) covered only `__post_init__` and patterns, and works through a signal.

**Fix.** It also covers `_missing_`, and the hooks and validators of `attrs`.

**Test.** `test_a_slow_check_gets_retry_and_other_calls_go_on` in `python/tests/test_slow_checks.py`.

**Cost.** The checks of such functions pass between two threads.

**Still open.** C code that ignores signals holds the interpreter's lock until it ends. Stopping it takes a separate process for checks, which has not been tried. `testing/known-bugs/huge-decimal-stops-a-gateway.py` shows it.
