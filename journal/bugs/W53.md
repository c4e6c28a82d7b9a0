# W53: a model's defaults were replaced by the receiver's

**Found** by an independent check on real processes.

**Seen.** A `Refund`, whose `kind` overrides the default of its base, committed as a charge. A model inside a `dict` reached another function without its defaults.

**Cause.** Members that were never set were always left out, so that the callee's `exclude_unset` works. That is right only if the same class reads them.

**Fix.** They are still left out, and the argument is [refused](../passed-values.md) if the receiver's type would then read another value.
The first fix sent any such model whole, and a review showed that `exclude_unset` then wiped stored data. A call by name knows no type, and sends it whole.

**Test.** `test_an_argument_is_refused_if_only_its_unset_members_tell_its_class` and `test_a_call_by_name_has_all_of_a_models_members` in `python/tests/test_passed_values.py`.

**Cost.** In a call by name, every member of a model counts as set. To send only some, pass `model.model_dump(exclude_unset=True)`.
