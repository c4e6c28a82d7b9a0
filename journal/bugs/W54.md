# W54: infinities, secrets and sets inside a model

**Found** by an independent check on real processes.

**Seen.** An infinity in a model committed as `None`, and a `SecretStr` that was given for a `str` as ten asterisks. A set in a model's extra member was not sorted, so a repeat got `id_reused`.

**Cause.** The checks looked at what Pydantic had written, where the damage was already done.

**Fix.** `to_json` walks the value itself, with its models' extra members, and raises for a part that JSON would show as another. Events and results go through it too.

**Test.** `python/tests/test_passed_values.py`, and `test_a_set_in_a_models_extra_member_is_sorted` in `test_repeats.py`.

**Cost.** A walk in Python over each event, and over each value whose type is not known to read back. It was not measured.
