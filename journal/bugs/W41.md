# W41: the guard against IO broke a library that loads lazily

**How it showed.** The first call that used `pytz.all_timezones_set` aborted. Later ones committed "UTC" for "Europe/Oslo", and a recovery stopped. The test kit only warned.

**Cause.** The guard raised in the middle of the generator that fills that set. The kit took every exception in its other processes for a failure to import.

**Fix.** A library's files may be read, and a library is not interrupted for any read ([the decision](../python-bundle.md#io-in-functions)). The kit warns only if the types cannot be loaded, and fails otherwise. It also compares after `advance`.

**Test.** `python/tests/test_libraries.py`, and the tests of the kit in `test_determinism.py`.

**Limit.** A library that writes, connects or starts a process on its first use is still interrupted there.
