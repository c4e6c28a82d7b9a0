# W79: a call through `self` changed values, and passed some that broke their hints

**Found** by an independent check of the fix for [K20](K20-python.md), on real processes.

**Seen.** `self.settle(Declined(...))` got an `Approved`, and a `Decimal` under `Any` became text. A list with repeats passed for a set, and a dataclass with text for an `int`.

**Cause.** That fix had a rule of its own. It converted the whole value if any class differed after a trip through JSON, and never applied [the rule for passed values](../passed-values.md). And `msgspec.convert` does not look into a record.

**Fix.** A value that has the declared classes at every depth is passed itself (`_fitting.py`). Any other is converted or refused by the code that serves a call through a reference.

A check of this fix found that it sent an `AwareDatetime` through JSON, and so lost its zone. That is passed itself again.

**Test.** `test_a_value_passes_as_it_is_or_as_if_it_were_sent` in `python/tests/test_direct_calls.py`.

**Cost.** A walk in Python over each such argument that is not plain.
