# W52: a model in a union arrived as another class

**Found** by an independent check on real processes.

**Seen.** `Declined` reached another function as `Approved`, which has the same members, and 500 was paid out.

**Cause.** The check of a passed value looked only for lost members, and never compared classes. Clients made no check at all.

**Fix.** [One rule](../passed-values.md) for every way that a value travels, in `python/epochwright/_passed.py`.

A continuation's union may be wider than its action's result. The first fix had the runner try every function that could be a continuation, and a review showed that an unrelated one then failed a successful action.
Now `start` refuses such a continuation, from the types alone and before any effect (`_rivals.py`). That review also found that bytes in a `dict` for a record arrived as base64, which is refused now.

**Test.** `python/tests/test_passed_values.py`, which sends seeded types and values along ten ways.

**Cost.** A subclass can no longer be passed for its base. A typed client decodes what it is about to send, unless the type is one that always reads back.
