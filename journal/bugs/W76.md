# W76: a purge leaves a dropped field's value in an index's note

**Found** by an independent check on real processes.

**Seen.** A type with a unique e-mail address was dropped, and taken back without that field. `purge` succeeded, and the address was still in the store.

**Cause.** Each entity notes its entries in indexes. The index was dropped while its type was, so no walk removed them.

**Fix.** A worker that erases a field also removes from the entity's note all that belongs to indexes which are gone.

**Test.** `a_purge_erases_a_dropped_field_from_the_note_of_an_index_that_went_with_its_type` in `testing/apps/chains/tests/upgrades.rs`.

**A second fix.** If the type came back with the field but without its index, the note kept the value of that time. So did a large note that was only in the store.
The catalog now records whether a dropped index's walk could reach its entities, and walks again when their type is back. And `purge` first waits for every index that is being dropped or rebuilt, since it may hold old values until then.
The test is `a_type_that_returns_without_its_index_forgets_the_indexed_values`.

**Cost.** Earlier releases have no such record, so each index that they dropped is walked once more. A purge takes one more checkpoint, and reads one partition.
