# B8: damage outlived the value that it had hit

**How it showed.** After a damaged large value had been overwritten, as the guide advises, `backup`, `export` and `purge` still failed, for good.

**Cause.** A merge verified every block of its inputs, live or not, so compaction could never drop the dead block. A backup verified whole objects.

**Fix.** When a slice has a damaged block, the segments' indexes are read, and each block whose only key is also in a newer segment is left out. Compaction, exports and checks all read through that code. A backup that meets a damaged object verifies all that is live in it, and then stores it under the checksum that it has now.

**Test.** `damage_to_a_large_value_ends_when_it_is_overwritten_or_deleted`, in `crates/snapshot/tests/snapshots/backup.rs`.

**Cost.** Blocks that are merged or loaded are checksummed twice.

**Attacked.** An independent check tried no new case. It read the test, which covers an overwrite and a deletion through a backup, a restore and a purge.
