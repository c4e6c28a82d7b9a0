# B71: an application with a union of Pydantic models in a field did not start

**Found** by an independent check of the Python package, on real processes.

**Seen.** With a field `Card | Bank | None`, `up` ended with a `TypeError` that named no field. The test kit ran it.

**Cause.** Loading also computes the version that the builds without shapes would have had. That gave msgspec each field's hint as it is written, and msgspec cannot describe a union of two classes that it does not know.

**Fix.** That hash leaves such a field's classes out. A hash that matches no checkpoint vouches for nothing, so this cannot let an upgrade pass.

**Test.** `test_a_field_may_be_a_union_of_models` in `python/tests/test_pydantic_models.py` failed before the fix.

**Cost.** None.
