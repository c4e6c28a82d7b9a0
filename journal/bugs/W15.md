# W15: a copy of a default field could not be changed

**How it showed.** Changing the result of `dataclasses.asdict(self.profile)` aborted, but only on an entity that had never stored the field.

**Cause.** A default's lists are of a subclass that notes changes. `asdict` copies with `type(value)(items)`, which made one with nowhere to note them.

**Fix.** Calling that subclass makes a plain list, dict or set.

**Test.** `test_a_copy_of_a_default_is_a_plain_value` in `python/tests/test_plain_python.py`.

**Cost.** None.

**Limits.** `type(self.items) is list` is false for a default, and `isinstance` is true. Only a subclass can note a change that leaves a default equal, which must be stored.

**Attacked.** An independent check tried the test on Python 3.12.1 and 3.13.0, and read what `copy`, `pickle` and the operators make of a default. Each gives a plain value.
