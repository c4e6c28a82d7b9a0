# V11: unknown flags filled a Python node's memory

**How it showed.** An independent check sent lists of new values for an `IntFlag`. Each read of 700 KB took 40 MiB of a gateway and of a worker for ever.

**Cause.** Python keeps each value of a flag that it has met in the class.

**Fix.** An `IntFlag` in a function's arguments keeps only values whose bits all have names.

**Test.** `test_a_client_cannot_fill_the_memory_with_unknown_flags` in `python/tests/test_json_boundary.py`.

**Cost.** Two equal values with unknown bits are no longer the same object.

**Limits.** A flag with dozens of members still has that many combinations, which Python must keep because it compares a plain `Flag` by identity.
