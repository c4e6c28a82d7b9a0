# W76: a purge leaves a dropped field's value in an index's note

**Found** by an independent check on real processes.

**Seen.** A type with a unique e-mail address was dropped, and taken back without that field. `purge` succeeded, and the address was still in the store.

**Cause.** Each entity notes its entries in indexes. The index was dropped while its type was, so no walk removed them.

**Fix.** A worker that erases a field also removes from the entity's note all that belongs to indexes which are gone.

**Test.** `a_purge_erases_a_dropped_field_from_the_note_of_an_index_that_went_with_its_type` in `testing/apps/chains/tests/upgrades.rs`.

**Cost.** None.

**Still open.** From reading: if the type comes back with the field but without its index, the note keeps the value of that time until the entity is deleted. So does a note of over 256 bytes that is only in the store at that moment.
