# L8: commits went on over an emptied store

**How it showed.** After the store's objects were deleted, 797 more calls were confirmed, and one crash made them unreadable.

**Cause.** A checkpoint builds on the objects of earlier ones, and nothing checked that those were still there. Compaction and clean-up only logged what they missed, and the log was trimmed regardless.

**Fix.** Before each trim, worker 0 audits the newest checkpoint. It reads the manifests, lists the store, and asks for each object that the listing lacks or shows too short. The owners save the affected stacks again from memory, 16 MiB in each checkpoint,
and the object `cluster` is written again. If a recovery would need a lost object, the cluster drains and trims nothing until an audit passes. Memory may lack old replies, and the cluster then waits until their objects are put back.
A worker whose compaction meets a damaged object saves those stacks again in the same way.

**Test.** `what_the_store_loses_is_saved_again_from_memory`, `an_object_that_compaction_finds_damaged_is_saved_again_from_memory` and `a_loss_that_memory_cannot_make_good_stops_calls_until_it_is_put_back`, in `testing/apps/rogue/tests/containment/agreement.rs`.
The simulator raises false alarms, so that stacks of every kind are saved again under all its faults. It fails on any alarm that it did not raise.

**Cost.** One more listing and one more read of each manifest for each trim, which is at most every 2 s. Two fields in the epoch status, in protocol 2. A compaction no longer asserts that its inputs are still in place.

**Still open.** Calls are still confirmed for the few seconds until the next audit, since the store can lose an object just after any check. The log keeps those calls until an audit passes. An audit reads no segments, since that would be all of the state every 2 s. So damage that leaves an object's size as it was is found only when a compaction reads it. If memory cannot replace such an object, calls go on.
`testing/known-bugs/damaged-snapshot-goes-unnoticed.py` shows such damage.

**Attacked.** An independent check tried the tests above three times with all their clusters on one core, and they passed. It only read the audit, and found no way for an incomplete listing to raise a false alarm.
