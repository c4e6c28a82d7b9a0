# B9: a purge left dropped data, and the earlier value of a converted field

**How it showed.** A field was converted by an upgrade and then overwritten. `purge` succeeded, and the old value was still in the store. So was the data of every dropped field.

**Cause.** A converted value is stored under a new ID. The value under the earlier ID stayed, as live data that nothing read.

**Fix.** Writing a converted field removes it under its earlier IDs, in both languages. No version could have read those again: going back is refused once a converted field has been written.

`purge` erases the rest: dropped fields, sorted maps and types, and replaced values that an earlier release has left. The command finds them in a checkpoint, and appends erasures to the input until a checkpoint has none (`crates/engine/src/run/erasure.rs`). They go through the log because a row's bytes count towards digests and limits, so a replay must erase in the same epoch. A worker erases only what its own version has no use for. A mark of one byte stays, and refuses going back to a version that used the data.

**Test.** `assigning_a_converted_field_removes_its_earlier_value` in `testing/apps/chains/tests/upgrades.rs`, the three tests of erasures at its end, and two tests with a real purge in `python/tests/test_upgraded_values.py`. The simulator's `--erasures` runs send them during faults, and check that they change no reply and survive recoveries.

**Cost.** A purge ends the way back to dropped data. Once any version has dropped or converted a field, every purge reads all entities without their large values, and does so at least twice if it finds something. No format changes: an erasure is a request that runs nothing, under a reserved gateway ID.

**Limits.** A timer of a dropped type stays until it falls due, since it has yet to be reported as failed. The guide lists it.

**Attacked.** An independent check found that dropped data and the values left by an earlier release still outlived a purge, and added the erasures. It then purged 40,000 entities under load, killed the whole cluster five times meanwhile, and found every count right and none of the dropped bytes.
