# W87: a second purge left the keys of a dropped type

**Found** by an independent check of the operator's tools.

**Seen.** One version dropped a field, and a purge erased it. The next version dropped the type. Two more purges succeeded, but the entity's key stayed in the store and went into a later backup.

**Cause.** A field that held the mark of an erasure counted as erased, even once its type was dropped. So the row stayed, with nothing but that mark.

**Fix.** For a dropped type, a mark counts only under the empty key. Any other is erased like data, which moves it there.

**Test.** `a_purge_erases_the_keys_of_a_dropped_type_that_an_earlier_purge_has_marked` in `testing/apps/chains`.

**Cost.** None.
