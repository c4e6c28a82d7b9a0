# L20: a changed `default_factory` was accepted

**How it showed.** A Python record gained a member whose factory made `[1]`. A later version's made `[2]`. It was accepted, and records that lacked the member were read differently. Under `omit_defaults` a member could also be removed, and come back with another default.

**Cause.** A shape had a default only for the built-in factories, such as `list`. And removing a member that had its default was always allowed, so that the version from before it could return.

**Fix.** Every factory is called twice when the application loads. If the two values are the same, that is the recorded default. Otherwise the member has none, and cannot take over from one that had. A member that is left out for having its default may be removed only by a version that has run before, in both languages.

**Test.** `test_a_default_from_a_factory_is_kept` and the cases of `test_only_a_harmless_change_of_a_type_can_be_declared`, in `python/tests/test_upgraded_values.py`.

**Cost.** Factories run at load. Removing an omitted member needs a conversion, as removing any other does.

**Limits.** A checkpoint of commit 40d9e87 has no such defaults, so they are compared from the second upgrade on. A factory that gives the same value twice and another one tomorrow, such as `date.today`, stops upgrades while a stored value lacks its member, since that value's meaning does change.

**Attacked.** An independent check read how factories that are not constant could harm. Shapes are no part of the version, and workers do not compare theirs, so it found no more than the limit above.
