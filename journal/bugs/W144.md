# W144: a `Decimal` in a Pydantic model was rounded if a client sent it as a number

**Found** by an independent check of the clients, on real processes. fb3f8a36 has it too.

**Seen.** `{"amount": 98765432109876.54}` committed 98765432109876.55. In a `Value`, every digit arrived.

**Cause.** msgspec decodes a model's JSON into plain values first, so the number was a `float` before Pydantic saw it.

**Fix.** A gateway rejects a number that would be rounded so, and says to send a string. Keeping the digits would be better, but workers would then replay earlier builds' logs to other results.

**Test.** `test_a_number_for_a_models_decimal_keeps_its_digits_or_is_refused` in `python/tests/test_pydantic_models.py` failed before the fix.

**Cost.** A gateway walks the arguments if their types have such a `Decimal` and their JSON [has such a number](B76.md). No number that Python or JavaScript writes is rejected.

**Limits.** A member that may also be a `float` takes the number as one. It is [missed under a member's second name](W155.md).
