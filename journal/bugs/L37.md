# L37: a lost value stayed lost when it was written again as it was

**Found.** By a review of the fix for [L33](L33.md), and then on real processes.

**Seen.** An object of large values was removed, and the values were written again from their source. Those calls committed, and reads still got `retry`.

**Cause.** A value that is only in the store was compared with the new one by its hash. So the write counted as no change, and its bytes were dropped.

**Fix.** Bytes that are written over a value that is not in memory always count as a write. The digest still goes by hashes, so it does not depend on what is in memory.

**Test.** `a_lost_value_that_is_written_again_as_it_was_is_stored_again`, in `examples/larkspur/tests/cluster/memory.rs`. It fails without the fix.
The cache's unit test had asserted the old equality. It now asserts that the IDs are equal and the values are not.

**Cost.** Such a write is logged and stored even if nothing was lost.
