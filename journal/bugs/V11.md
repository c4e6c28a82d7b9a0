# V11: unknown flags filled a Python node's memory

**How it showed.** An independent check sent lists of new values for an `IntFlag`. Each read of 700 KB took 40 MiB of a gateway and of a worker for ever.

**Cause.** Python keeps each value of a flag that it has met in the class.

**Fix.** A flag in a function's arguments keeps only combinations of its members. A plain `Flag` keeps another value for as long as that is in use, since it compares by identity.

**Test.** `test_a_client_cannot_fill_the_memory_with_unknown_flags` in `python/tests/test_json_boundary.py`.

**Cost.** Two equal values of an `IntFlag` with unknown bits are no longer the same object.

**Limits.** A flag with dozens of members still has that many combinations, which Python must keep because it compares a plain `Flag` by identity.

**Attacked.** An independent check tried eleven kinds of flag and of argument. Three still filled the memory: an `IntFlag` with a member for all bits, as `0xFFFFFFFF` or as `-1`, and a plain `Flag` with `boundary=KEEP`.
They are mended, and `test_nor_with_a_member_that_has_all_bits_or_a_plain_flag_that_keeps_unknown_ones` failed before. Flags in a `Value`, in a tuple and as keys were already safe.
A second check compared twelve operations on 600 values with plain Python 3.11, for both kinds of flag, each boundary and five sets of members. It found two differences, both where Python's own answer depends on the values that it met before: iterating over bits without a name of their own, and negative values of a `CONFORM` flag with a member `-1`.
