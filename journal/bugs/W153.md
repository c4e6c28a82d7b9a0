# W153: the typed Python client gave an ID that was reused by mistake another call's reply

**Found** by a review of the fix for [W139](W139.md), on real processes. It was never released.

**Seen.** `tip(5000)` got the reply of `tip()`, where a validator divides by 100 and the default is 0. And `update(Patch(note=None))` got that of `update()`, whose default is `Patch()`.

**Cause.** W139's fix sent a value that had been validated through its validator again. And two models counted as identical whichever members were given.

**Fix.** No value is decoded twice. Two that differ match only if one, spelled out, is the very JSON that the other form has. An argument that is added or left out must also have the same members given as its default.

**Test.** `test_no_form_leaves_out_an_argument_that_only_looks_like_its_default` in `python/tests/test_repeats.py` failed before the fix.

**Cost.** Some true repeats got `id_reused` again, until the fix for [W157](W157.md).
