# W25: later calls saw an aborted call's change to a large Value

**How it showed.** In an independent check, a Python call changed a list that a `cached_property` held, or used `force_setattr`, and aborted. Later calls saw the change until a restart. If the field was small, a committed `force_setattr` was lost.

**Cause.** A field of frozen records counted as immutable. So a large one was decoded once and shared, and no change to it was looked for.

**Fix.** A field with a `dict=True` record counts as mutable, like one with a frozen dataclass. `force_setattr` aborts with `bad_field` if its target is part of an immutable field that the function has read or saved, whatever its size. It still works in `__post_init__`, and on a new record.

**Test.** `python/tests/test_shared_values.py`. Both tests failed before.

**Cost.** A field with a `dict=True` record is decoded twice in every run. The first `force_setattr` of a run outside `__post_init__` looks through the immutable records that the run has read.

**Limits.** This catches mistakes, and is no sandbox. Code can still get past a frozen class through a member's descriptor, through `ctypes`, or from Python 3.13 through `object.__setattr__`. A sorted map's value is always a copy, so a forced change to it affects nothing else.

**Attacked.** An independent check ran `force_setattr` under a name that was imported before Epochwright, on a nested record, on a part of a shallow copy, and from another record's `__post_init__`. Each aborted, and later calls saw no change.
