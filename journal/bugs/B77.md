# B77: a sound upgrade was refused if a validator around a union picks its class

**Found** by a review of the fix for [W149](W149.md), on real processes. It was never released.

**Seen.** A model's validator made the class that another member named. An upgrade that reordered that union, or added a class to it, was refused, although each value kept its class.
So was one that moved a validator from one alternative to another, where only `None` was stored.

**Cause.** A shape considered the validators of each alternative, but not those around the union. And `None` is not listed as an alternative, so it counted as the only class that might take anything.

**Fix.** A union's classes are opaque under a before, wrap or plain validator of its hint, its member or the model that has the member. A stored `None` is of no class.

**Test.** `test_a_union_may_change_if_a_validator_around_it_picks_the_class` and `test_a_stored_none_is_of_no_class` in `python/tests/test_upgraded_unions.py` failed before the fix.

**Cost.** W149's check passes a change to such a union even if the validator leaves the choice to Pydantic.
After-validators, and those of models further out, are not taken to pick a class. Few do, and counting them would end the check for most unions. An upgrade that relies on one needs a conversion.

**Since then** [nothing may change in a union without tags](../declared-changes.md), whatever picks its class. The check and these two tests are gone.
