# B76: valid calls with many long `Decimal`s in a model got `retry`

**Found** by a review of the fix for [W144](W144.md), on real processes. It was never released.

**Seen.** With 20,000 amounts of 18 places, sent as strings, 17 of 24 calls got `retry`, since their check took too long.

**Cause.** Any 16 digits in a row, also in a string, had the gateway walk the arguments in Python.

**Fix.** It first decodes them once, and walks only if a `float` would round one of their numbers.

**Test.** `test_long_strings_and_plain_floats_are_not_walked_for_that` in `python/tests/test_pydantic_models.py` failed before the fix.

**Cost.** That one decoding.
