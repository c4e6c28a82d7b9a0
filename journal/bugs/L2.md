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

**Limits.** An attribute that is not stored is compared through what Python shows of it. A change to state that even `pickle` cannot see, such as that of a closure or a `hashlib` object, is not noticed. No field's type can hold such an object.

**Attacked.** An independent check tried 55 more pairs of type and value. A draw from a `Random` that `__post_init__` had made was still lost, and so was a step of an iterator, because their state is in C. A record that held one of its own methods was refused for no reason.
Both are mended (`test_so_does_a_change_to_state_that_is_kept_in_c`). The refusal of similar types stays, because each would behave differently in the next call: `update` adds to a `Counter` and replaces in a `dict`, and a `str` is not the enum's member.
