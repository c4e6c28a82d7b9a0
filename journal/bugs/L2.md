# L2: Python committed a value that read back as another

**How it showed.** A call committed, and the next call found something else: a member that `__post_init__` sets had its first value
again, a `Refund` in a `list[Entry]` had lost its reason, and a change to a `set` in a `frozenset` field was gone.

**Cause.** A write was decoded once, to see that it could be, but the result was not compared with what the function had written.

**Fix.** Fields, their defaults and the values of sorted maps go through one `Codec` (`_stored.py`). It compares the decoded value with the
original by type and by part (`compare.rs`), including attributes that are not members. A difference aborts the call with `bad_field`, or refuses the application if it is in a default.
Only an exact number may change its type, such as an `int` in a `float`.

**Test.** `python/tests/test_stored.py`, which also writes fitting and unfitting values of 200 generated types to a field and to a sorted map.

**Cost.** One comparison for each write. Calls that stored a similar type, such as a `list` for a `tuple` or a `Decimal` under `Any`, now abort.
So a replay of such a call would differ: stop a cluster cleanly before changing to this package.
