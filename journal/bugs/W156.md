# W156: W147 remains for a row that is an `OrderedDict`

**Found** by a review of the fix for [W147](W147.md), on real processes. fb3f8a36 has it too.

**Seen.** With such rows, a sale committed at an aborted call's price, and no worker restarted.

**Cause.** That fix takes a stamp that differs for a write only if the stamp covers nothing but a dict's version. An `OrderedDict`'s also covers its body.

**Still open.** A read may rebuild the index in that body, and would then cost a restart. The version would have to be compared by itself, which has not been tried.

**Test.** The case of an `OrderedDict` in `test_nor_if_its_reader_misses_a_key_or_puts_the_row_back`, in `python/tests/test_module_state.py`, is expected to fail.
