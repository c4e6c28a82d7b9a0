# W152: `Money[EUR]` arrived as `Money[USD]`

**Found** by a review of the fix for [B72](B72.md), on real processes. fb3f8a36 has it too.

**Seen.** No member of the generic model used its parameter. 500 euro cents were committed as dollars.

**Cause.** That fix took all models with one generic origin for one class.

**Fix.** Only a model that was made without parameters may arrive as one that has them.

**Test.** `test_a_generic_model_may_be_made_without_its_parameters` in `python/tests/test_pydantic_models.py` failed before the fix.

**Cost.** It also refused parameters that do not disagree, which [B78](B78.md) ended. A `Page[int]` is still refused for a `Page[float]`.
