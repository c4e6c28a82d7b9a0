# W145: one whole `float` for an `int` turned off the typed client's check of all arguments

**Found** by an independent check of the clients, on real processes.

**Seen.** `sell(Reduced("A1", 50), 1000 / 2)` committed, and the function got a `Ticket` without the discount. With `500` the client refused it.

**Cause.** The client sends unchecked what the types do not allow, since the gateway rejects that. But a gateway first writes `500.0` as `500`.

**Fix.** The client then checks the arguments again, with whole numbers written as the gateway does. It sends the same bytes as before.

**Test.** `test_a_whole_float_for_an_int_leaves_the_other_arguments_checked` in `python/tests/test_repeats.py` failed before the fix.

**Cost.** Such a call is encoded once more.
