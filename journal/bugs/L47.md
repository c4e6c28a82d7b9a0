# L47: one lost object locks an entity that has long indexed values

**Found.** By an independent check of the operator's tools.

**Seen.** A type had two indexed strings of 150 bytes. One object was removed while the cluster was stopped. Reads went on, but every change and deletion of its entities got `retry`, and `export` left them out.

**Cause.** An entity notes its index entries in a hidden field, which every change reads. Over 255 bytes that is a large value, and [mirrors](L33.md#mirrors) leave those out.

**Options.** The first three were worked out only on paper. We built the fourth.

1. *Go on without the note.* The old entries would stay in the index, and a unique value would stay taken. An epoch's result would also depend on the store's damage, so a replay could differ.
2. *Keep the note in the row or in a map.* That changes the stored format, and what old logs replay to.
3. *Mirror the segments that have a note.* A segment has all of a partition's large values, so those would be stored twice too. Fetches, mending and backups also assume that no mirror has any.
4. *Compute the note again from the fields, and check it against its stored hash.* That changes no result and no format.

**Fix.** When the store cannot give a note, the worker computes it from the entity's fields, in each order that its entries may have, and also without those that a build has yet to add (`lost_note.rs`). It uses only one that has the stored hash. Exports no longer read long notes.

**Test.** `an_entity_whose_index_note_is_lost_can_be_exported_changed_and_deleted` runs real processes. Before the fix, its first change got `retry`.

**Cost.** The note is stored again only when an indexed field changes. Until then it is computed after each failed fetch, and backups report it as lost.

A note cannot be computed if an indexed field is itself a large value that is lost or not in memory, or needs a conversion. The same holds if it has an entry of a dropped or changed index, and may hold with over six indexes.

## Notes in a map

**Fix.** We then built the second option: what the runtime notes for itself is no large value. A note of over 255 bytes is the only entry of a sorted map, which mirrors have, and its field says so in one byte (`note_form.rs`).
So a short note costs what it did, and earlier notes are read as before. Only a note of over 1 MiB, with copies of converted values, is still a large value.

**Test.** `an_entity_whose_indexed_value_is_lost_can_be_deleted` and [B64](B64.md)'s test were expected to fail before. The first test above now passes without computing a note. `a_long_note_that_is_lost_locks_no_order` computes those that b852ea0f wrote.

**Cost.** A long note stays in memory, as its index entries do, and is stored twice.

**Still open** for the long notes of earlier releases, until an indexed field of their entity changes. Only putting the object back, or restoring a backup, then ends it.
