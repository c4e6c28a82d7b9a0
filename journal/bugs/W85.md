# W85: a client's `OrderedDict` arrived sorted by key

**Found** by an independent check on real processes.

**Seen.** A function got `OrderedDict(amy, zed)` for `OrderedDict(zed, amy)`, and paid the wrong fan first.

**Cause.** A gateway sorts every object's members, so that a repeat has the same bytes. The client checked only its own JSON.

**Fix.** The typed client refuses an `OrderedDict` that is not in that order. A plain `dict` arrives equal, and the guide now says that it is sorted.

**Test.** `test_a_client_refuses_an_ordered_dict_that_a_gateway_would_sort` in `python/tests/test_passed_values.py`.

**Cost.** Such a function must take a list of pairs.
