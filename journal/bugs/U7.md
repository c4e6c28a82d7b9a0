# U7: objects that keys shared, and an infinity that became None

**How it showed.** All were reproduced. A dataclass instance without a hint on an entity, a list without a hint on a dataclass, and a parameter's dataclass default were each shared by all keys. `math.inf` passed to a `float | None` arrived as `None`.

**Cause.** The check for shared objects knew only collections, and only on entities. msgspec writes `null` for a float that JSON lacks.

**Fix.** Mutable objects on entities and records are refused at load, and so are mutable defaults of records' members. Each call from a client or another entity gets a copy of a parameter's default.
An infinity or a NaN in an argument, a result or an event raises `ValueError`.

**Test.** `test_each_call_gets_its_own_default_argument` and the two tests after it, in `python/tests/test_plain_python.py`.

**Cost.** JSON that contains `null` is encoded a second time. A function that returned an infinity as `null` now aborts.

**Limits.** A plain Python call such as `self.tag()` uses Python's own default, as in any Python program. Changing that is a use of a global variable, which the guide rules out.

**Attacked.** An independent check tried the tests on Python 3.12.1 and 3.13.0, and read the new refusals. It found nothing.
