# L8: commits went on over an emptied store

**How it showed.** After the store's objects were deleted, 797 more calls were confirmed, and one crash made them unreadable.

**Cause.** A checkpoint builds on the objects of earlier ones, and nothing checked that those were still there. Compaction and clean-up only logged what they missed, and the log was trimmed regardless.

**Fix.** Before each trim, worker 0 audits the newest checkpoint. It reads the manifests, lists the store, and asks for each object that the listing lacks or shows too short. The owners save the affected stacks again from memory, 16 MiB in each checkpoint,
and the object `cluster` is written again. If a recovery would need a lost object, the cluster drains and trims nothing until an audit passes. Memory may lack old replies, and the cluster then waits until their objects are put back.
A worker whose compaction meets a damaged object saves those stacks again in the same way.

An audit reads no segments, so damage that left an object's size as it was still went unnoticed. Now each owner scrubs its segments, round after round. It stores a damaged object again if [its parity](H33.md) can repair it.
Otherwise it saves the affected stacks again from memory. If a load would need them, the cluster drains until that checkpoint is announced or the object is put back. An object in which any read has met damage is scrubbed next.

**Test.** `what_the_store_loses_is_saved_again_from_memory` and `an_object_that_compaction_finds_damaged_is_saved_again_from_memory`, in `testing/apps/rogue/tests/containment/agreement.rs`.
For the scrub, `damage_that_nobody_reads_is_repaired_or_saved_again` there, and `crates/snapshot/tests/snapshots/repair.rs`.
The simulator raises false alarms, so that stacks of every kind are saved again under all its faults. It fails on any alarm that it did not raise.

**Cost.** One more listing and one more read of each manifest for each trim, which is at most every 2 s. Two fields in the epoch status, in protocol 2. A compaction no longer asserts that its inputs are still in place.
The scrub makes up to 20 requests and reads up to 8 MB a second in the whole cluster, also when it is idle.

**Limits.** The store can be damaged just after any check, and no check can read all of it at once. So calls are confirmed until the next audit, or until the scrub gets there: 5 s for a small state, and about four hours for 100 GB.
Damage that is beyond the parity, and is followed by the loss of its owner within that time, needs a backup. Checking each object before a trim would not help, since it can be damaged afterwards. The scrub does not read the parity itself.
Each view begins a new scrub, so a few calls can commit before it finds the same damage again. Memory has only the hashes of old replies, so their loss drained the cluster until [L33](L33.md) had those saved too.

**Attacked.** An independent check tried the tests above three times with all their clusters on one core, and they passed. It only read the audit, and found no way for an incomplete listing to raise a false alarm.
A second check took the store away for 7 s, which raised no alarm. It ruined one worker's objects and then killed the other worker. With the state in memory, all 682 later calls survived a crash.
Without it, one call committed as the view changed, and then none. By reading, a repair that races with a clean-up can only bring back the same bytes, which [the next clean-up](B16.md) deletes.
