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

## Replies, backups, exports and merges

**Seen.** Three things were left. A lost object of replies stopped all calls until it was put back, since it also had the hashes of their IDs. A lost value failed every backup and export, so later commits had no copy. And merges that included the object failed for ever.

**Fix.**

- An owner that learns of lost replies stores those that it has in memory, and the hashes of all its IDs, as *spare IDs* (`lost_ids.rs`). Only the lost IDs then get `retry`, also after restarts and moves.
- If only a segment's hashes are lost, a load computes them from its replies.
- If replies were lost while no owner ran, the partition loads all the same. It asks the store about each ID that could be among them, and that ID gets `retry`. The log says which calls a replay runs, so replays are not affected.
  A standby's load accepts only a loss that an owner has recorded, since its checkpoint may just have been cleaned away.
- Once a merge has failed on an object, merges go on above it. So it is still reported once, which the first attempt had lost.
- An export prints every other entity, names those that it leaves out, and fails.
- A backup stores all the rest, with the lost object as it is, and then fails. `restore` takes it only by its number. Pruning keeps the last backup that lacks nothing.

Leaving the lost segment out of a backup was rejected: the restored cluster would export an older value, or the default, as if it were right. So was exiting with 0, since a script would take the backup for whole.

**Test.** `merges_go_on_above_a_lost_object`, `a_backup_has_what_is_left_of_a_lost_object_and_replaces_no_whole_one` and, on real processes, `later_commits_reach_exports_and_backups_while_a_value_is_lost` fail without their fixes. `a_lost_object_of_replies_does_not_stop_a_recovery` was expected to fail before.
`a_loss_that_memory_cannot_make_good_refuses_only_its_own_ids_until_it_is_put_back` replaces two tests which required that all calls stop. `replies_that_are_lost_while_no_worker_runs_cost_no_state_and_run_no_call_again` failed on a first version, in which a load's wrapper dropped the mark of a recovery.

**Cost.** Spare IDs take five or eight bytes for each ID of an affected partition, and stay. A store that has them, and a backup that lacks something, cannot be read by fb3f8a36.

**Limits.** While an object is lost, `purge` fails and names it, and each backup is reported as incomplete. Nothing ends that for lost replies that never expire, except putting them back.

## Mirrors

**Seen.** Two cases were left, both of a loss while no worker had the partition in memory. A lost object of rows, sorted maps or indexes stopped every recovery, and so did the loss of the newest manifest or of the object `cluster`.
After a loss of replies, every new ID that could be one of them got `retry`.

**Cause.** Each of those facts was in exactly one object.

**Options.**

1. *Serve only what is known.* Nothing records which keys a lost segment had. So every older row could be stale, and every absent one lost. A checkpoint's object spans all of a worker's partitions, so that refuses nearly all their keys, and all new ones.
   Later commits would not survive either, because the log has only patches, which need the lost rows. Lost timers would silently never run.
2. *Also store each segment's keys elsewhere.* That narrows the refusal, but the patches and the timers are still lost. An index entry is nothing but a key, so it would save little beside a copy.
3. *Rebuild a lost index from its rows.* Index entries share a stack with timers, jobs and users' maps, and an object with the rows. Even with a kind of their own, all workers would have to stop using the index in one epoch, and a replay could not do without it.
4. *Store what a load needs twice.* Then nothing is unknown, and the engine need not change.

The first three were worked out only on paper. We built the fourth.

**Fix.** Each object has a mirror, with everything but its large values and replies (`mirror.rs`). Both are stored before a manifest names the object, and clean-up deletes both. Its blocks keep their checksums, so a mirror is believed no more than its object.
If both lack a block, the load fails and names the object, as before. A mirror follows from its object's bytes alone. So the scrub repairs it, and adds it to the objects of earlier releases. No existing format changes.

**Test.** `no_single_lost_object_changes_what_a_recovery_loads` deletes, empties, cuts and overwrites each object in turn. `rows_that_are_lost_twice_are_never_taken_for_absent` damages the mirror too.
On real processes, `a_cluster_recovers_without_its_objects_and_then_without_its_mirrors` deletes every object of a crashed cluster that has a unique index. `lost_rows_that_no_worker_has_in_memory_cost_no_later_row` was expected to fail before.
Tests that need a loss beyond repair now also ruin the mirror, or run without mirrors. Two that bound compaction's bytes apply that bound to the objects and to the mirrors.

A review found that backups left the mirror out: see [H102](H102.md).

**Cost.** Rows and sorted maps take twice the space and twice the writes, and a checkpoint holds them twice in memory while it is stored. Each checkpoint and most merges make two requests at once, and wait for the slower. The scrub reads the mirrors too.
The added PUTs took a quiet cluster's S3 requests from 17 to 21 dollars a month. To make up for that, a repeated clean-up no longer reads the same manifests again, and the scrub checks a small mirror in one request. One run then gave 19.
An earlier release passes over mirrors, so after going back they must be deleted by hand.

**Limits.** An object of an earlier release is unprotected until the scrub's first round has reached it. If an object and its mirror are both lost, the two cases above remain: see [K5](K5.md).
