# W80: bytes in a `dict` for a model arrived as their base64 text

**Found** by an independent check of the fix for [W52](W52.md), on real processes.

**Seen.** `put({"data": b"hello!"})` stored `b"aGVsbG8h"`. A long `Decimal` was rounded into a `float` member, and two keys became one.

**Cause.** Plain data may be changed by a validator, and every model counted as having one.

**Fix.** Only a model that has a validator, or a setting that changes text, may change its input. Bytes in plain data for a model are refused.

**Test.** `test_plain_data_takes_the_declared_class_unless_it_loses_a_part` in `python/tests/test_passed_values.py`.

**Cost.** Such a call must pass the model itself.
