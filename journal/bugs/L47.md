# L47: one lost object locks an entity that has long indexed values

**Found.** By an independent check of the operator's tools.

**Seen.** A type had two indexed strings of 150 bytes. One object was removed while the cluster was stopped. Reads went on, but every change and deletion of its entities got `retry`, and `export` left them out.

**Cause.** An entity notes its index entries in a hidden field, which every change reads. Over 255 bytes that is a large value, and [mirrors](L33.md#mirrors) leave those out.

**Options.** They were worked out only on paper.

1. *Go on without the note.* The old entries would stay in the index, and a unique value would stay taken. An epoch's result would also depend on the store's damage, so a replay could differ.
2. *Keep the note in the row or in a map.* That changes the stored format, and what old logs replay to.
3. *Mirror the segments that have a note.* A segment has all of a partition's large values, so those would be stored twice too. Fetches, mending and backups also assume that no mirror has any.
4. *Compute the note again from the fields, and check it against its stored hash.* That changes no result, so it is the most promising. But a note also depends on the order of earlier changes, on conversions and on dropped indexes.

**Still open.** Only putting the object back, or restoring a backup, ends it. The documents now say so. `an_entity_with_a_long_indexed_value_can_be_changed_after_a_loss` is expected to fail.
