# W147: a call committed on another's change to a table's row, if it then put the row back

**Found** by an independent check of [K11](K11.md), on real processes.

**Seen.** A function noted a discount in one of 30,000 rows, and cleared it at its end. One call of a large batch aborted in between, and the next sold at 1 for 100.

**Cause.** Under load, a large table's rows are compared only now and then, and before the worker sends. By then the row was as it had been, so the worker did not restart.

**Fix.** A dict's stamp counts writes, and most objects keep their attributes in a dict. A row whose dict was written now counts as changed, whatever it holds.

**Test.** `test_nor_if_its_reader_misses_a_key_or_puts_the_row_back` in `python/tests/test_module_state.py` failed before the fix.

**Cost.** An application that writes a large table's rows and always puts them back now pays as one does that leaves them changed: up to one restart of each worker, and a comparison of all rows after each function.

**What was left.** A list, a set and an object with slots count no writes, and from Python 3.14 on neither does a dict. Their memory is then just as it was, so only a comparison after every function could notice. Every correct program with a large table [would pay for that](../globals.md), in each function.

**Final fix.** [Any change to a global now aborts](../globals.md#the-rule-any-change-aborts). All rows are compared after every function, and a table that is too large for that is refused at load. `test_no_callee_can_put_a_tables_row_back_however_busy_its_worker` is in `python/tests/test_module_state.py`.
