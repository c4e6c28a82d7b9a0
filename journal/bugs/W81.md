# W81: a model's unset members arrived as set

**Found** by an independent check of the fix for [W53](W53.md), on real processes.

**Seen.** A callee that used `exclude_unset` wiped stored tags, if the member had `default_factory=lambda: []` or the model was inside a `RootModel`.

**Cause.** The sender knew only the factories `list`, `dict` and `set`, and did not look into root models.

**Fix.** It leaves a member out if its factory builds only plain data and records, at any depth (`_unset.py`). A repeat also tries the earlier form.
To call any factory and compare would be simpler. But `date.today` would then pass for a constant, and the callee would abort for reading the clock.

A check of this fix found that it dropped a member which was set inside such a default, to its usual value. The two must now be identical, and have the same members set.

**Test.** `test_a_member_stays_unset_if_the_callee_is_sure_to_make_the_same` in `python/tests/test_passed_values.py`.

**Cost.** A client encodes arguments with models once more.

**Limits.** What another factory has made, such as `uuid4`, must be sent, and so counts as set. The guide says so.
