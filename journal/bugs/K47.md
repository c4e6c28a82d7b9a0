# K47: a very slow conversion, or a huge note of an index

**Found** by reading, as limits of [H56](H56.md) and in [a check of indexes](../indexes-and-jobs-check.md).

**Seen.** Two indexes on a field that is converted from a value of 9 MiB never finish their builds. From reading, a conversion that takes over 18 s for one entry gets its worker evicted, and then each heir.

**Cause.** The entity's note has a copy of each value that an index has converted, and may not pass 16 MiB. And an upgrade's check showed progress only between entries.

**Fix.** A note has only the hash of a value of over 32 KiB. The check meets the note and the value apart, and compares their results by that hash. The time inside one entry's check counts as progress, and the worker warns after each 30 s of it.

**Test.** `an_index_is_built_on_the_conversion_of_a_huge_value_and_notices_its_edit`, and `one_slow_entry_shows_progress_and_a_wait_for_the_store_does_not`.

**Cost.** A check keeps 24 bytes for each such value. A conversion that never ends now holds up its worker without an eviction, which would not have helped.
