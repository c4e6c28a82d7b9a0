# H33: a damaged large value that a replay needs stopped the cluster

**How it showed.** A call read a large value from memory and committed. All nodes crashed before the next checkpoint, and one bit of
that value flipped in the store. Every worker then stopped in its replay, so calls for other entities did not commit either.

**Cause.** The log has the call, and not what it wrote. A recovery gets those writes from a redo log, or else by running the call
again, which needs the value. Here the redo logs were lost with the workers, and the store had the only other copy.

**Fix.** The value's bits must survive the damage, so every object now has Reed-Solomon parity: 10 pages for each 256, with a
checksum of each page. It repairs any ten damaged pages in a MiB, and so any 4 KiB in a row, in segments and manifests alike. Every
read that fails a checksum tries it, in a load, a fetch, a lookup, a compaction, an export or a backup. The repaired bytes must
pass the same checksums. The owner's [scrub](L8.md) then stores the object again. The object `cluster` has no
parity, but still counts as the cluster's own with four wrong digits, and an audit then writes it again.

**Test.** `a_replay_gets_through_a_flipped_bit_in_every_object` in `testing/apps/rogue/tests/containment/damage.rs`, and
`crates/snapshot/tests/snapshots/repair.rs`. The tests that expect a refusal now spoil the parity too.

**Cost.** Objects are 4% larger, and at least 5 KiB. Encoding takes about 1 ms of CPU time for each MB, off the
engine's thread. Each block's checksum is computed once more when it is read. The parity lies
where earlier builds do not read, but [W29](W29.md) has raised the format's number. Their objects have none until compaction rewrites them. A
backup has none either, and a restore adds it.

**Limits.** If the object is gone, or is damaged beyond its parity, and the workers that had the value or a redo log are lost
too, no recovery can be right:

- The call's effects may depend on every bit of the value, and those bits no longer exist anywhere.
- It cannot be skipped or given `retry`, since its client has been told that it committed.
- It cannot wait by itself. Only a run shows which entities it wrote, so any later call may depend on it.

A further copy, as in the log, would only move that limit. The workers stop with the object's name, and go on once it has been
[put back from a backup](../../docs/operations/backup-reference.md#repairing-the-store-from-a-backup).

**Attacked.** An independent check ran objects that were cut short, extended or shifted, and each was read correctly or refused by name. With a flipped bit in every object, a start, a backup,
a restore, an export and a purge all worked, and no purged text was left in any object. It also started this build on the store and on a backup of commit 40d9e87. Another cluster's object
was believed, with or without parity, which is [W29](W29.md). Half of the simulator's seeds write parity, but it damages no object, and the fuzzer's objects have none.
