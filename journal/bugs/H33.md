# H33: a damaged large value that a replay needs stops the cluster

**How it showed.** A call read a large value from memory and committed. All nodes crashed before the next checkpoint, and one bit of
that value flipped in the store. Every worker then stopped in its replay, so calls for other entities did not commit either.

**Cause.** The log has the call, and not what it wrote. A recovery gets those writes from a redo log, or else by running the call
again, which needs the value. Here the redo logs were lost with the workers, and the store had the only other copy.

**Fix.** None. No recovery can be right once that has happened:

- The call's effects may depend on every bit of the value, and those bits no longer exist anywhere.
- It cannot be skipped or given `retry`, since its client has been told that it committed.
- It cannot wait by itself. Only a run shows which entities it wrote, so any later call may depend on it.

It could only be prevented, by writing the value or the call's effects to the log before every such call is answered. That changes
the commit protocol, and was not tried. Stopping with the object's name gives no wrong answer, and the cluster goes on once the
object has been [put back from a backup](../../docs/operations/backup.md#repairing-the-store-from-a-backup).

**Test.** `testing/known-bugs/damaged-value-stops-a-replay.py`, which is expected to fail.

**Cost.** None.

**Still open.** All of it. It takes damage to a value that a call has read since the last checkpoint, and a recovery that has no
redo log for that call, as after the loss of all workers. Without a backup of the object, the cluster cannot start again.

**Attacked.** An independent check ran the case again after the other fixes, and it still stops the cluster.
