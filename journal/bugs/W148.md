# W148: a missed key of a `defaultdict` hid another call's change to it

**Found** by an independent check of [K11](K11.md), on real processes. A review had suspected it.

**Seen.** A table had 30,000 such rows. One call of a large batch lowered a price and aborted. The next read that price and a key that the row lacked, and sold at 1 for 100.

**Cause.** A miss has its row undone when the function ends, and such a row does not count as a change that was found late. So the earlier change passed for the reader's own.

**Fix.** While rows have gone uncompared, a miss counts so only if its row has not changed yet. Otherwise the row is found as any other is, and the worker restarts without sending.

**Test.** `test_nor_if_its_reader_misses_a_key_or_puts_the_row_back` in `python/tests/test_module_state.py` failed before the fix.
A first version restarted the worker if a function missed a key and then made a call, since bringing its change back altered the row before that said so. `test_reading_a_rows_default_costs_no_restart` now has that case.

**Cost.** A function that changes such a row and then misses a key can cost a restart, as one does that only changes it.

**Since then.** [Any change to a global now aborts](../globals.md#the-rule-any-change-aborts). This fix and its test are gone.
