# B72: a generic Pydantic model that was made without its parameters was refused

**Found** by an independent check of the Python package, on real processes. fb3f8a36 passed it, so it was never released.

**Seen.** `return Page(items=[...])` under `-> Page[Item]` aborted with `unreadable_result`. So did such arguments, and an action that returned one lost its result.

**Cause.** No record may arrive as another class, and Pydantic makes `Page[Item]` a class of its own.

**Fix.** A model without parameters may arrive as one of its own that has them, [and no other may](W152.md). Its members are compared as any others are, so an item that would lose a part is still refused.

**Test.** `test_a_generic_model_may_be_made_without_its_parameters` in `python/tests/test_pydantic_models.py` failed before the fix.

**Cost.** None.
