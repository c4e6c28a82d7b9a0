# W15: a copy of a default field could not be changed

**How it showed.** Changing the result of `dataclasses.asdict(self.profile)` aborted, but only on an entity that had never stored the field.

**Cause.** A default's lists are of a subclass that notes changes. `asdict` copies with `type(value)(items)`, which made one with nowhere to note them.

**Fix.** Calling that subclass makes a plain list, dict or set.

**Test.** `test_a_copy_of_a_default_is_a_plain_value` in `python/tests/test_plain_python.py`.

**Cost.** None.

**Still open.** `type(self.items) is list` is still false for a default. `isinstance` is true.
