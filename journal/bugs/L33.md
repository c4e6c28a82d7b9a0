# L33: one lost object made later commits unreadable

**Found.** By an independent check of recovery.

**Seen.** An object of large values was removed, and all its values were overwritten. After a restart, hundreds of values in other objects got `retry`.

**Cause.** A fetch read the indexes of all segments of its partition, and failed if one was gone. A lookup of a reply did the same. Nothing took the object out of the manifest
unless memory had every value of the partition, so exports, backups and compactions failed for ever.

**Fix.** Fetches and lookups pass over damage, and fail only if they find nothing elsewhere. That is safe because a value must match its hash, and an ID has one reply. Values whose index is lost are found by their blocks.

The stored IDs of the live values show whether a lost segment had anything that is still needed. If not, the owner's scrub replaces it (`mend.rs`). Backups, exports and checks make the same replacement in memory, so they need not wait (`detour.rs`).
No format changes, so this also holds for stores that are already hurt.

Just dropping the segment was rejected: its tombstones go with it, so deleted values would return, and the object could no longer be put back.
Keeping compaction above the lost segment was tried and taken out: it then never reports the object, which `a_damaged_value_refuses_only_the_calls_that_read_it` requires.

**Test.** In `crates/snapshot/tests/snapshots`: `an_object_that_is_lost_or_cut_short_costs_only_what_is_gone_until_it_is_put_back`, `a_lost_object_costs_only_its_own_replies` and `a_lost_object_is_not_needed_once_its_values_are_overwritten_or_deleted`.
All three fail without the fix. The case on real processes passed 7 of 7 times, twice with the object cut short. In a folder where fb3f8a36 could not read 843 values, this build read all, and an export, a backup and a purge succeeded.

**Cost.** While an object is lost, its owner reads the affected partitions' IDs and indexes again after each checkpoint, at the scrub's pace. A backup holds the surviving part of a damaged object in memory. A lookup computes a block's checksum once more.

**Still open.** The second has a test that is expected to fail, `a_lost_object_of_replies_does_not_stop_a_recovery`. The others follow from reading the code.

- A backup, and an export that includes a lost value, fail until every lost value is overwritten or deleted. A lost reply fails backups until it expires.
- A lost object of replies also has the hashes of their IDs, so it still stops a recovery. Going on without them could run a call twice. So does one of rows or sorted maps, indexes included, that no worker has in memory.
- Until the object is replaced, merges that include it still fail, so the store can grow.
