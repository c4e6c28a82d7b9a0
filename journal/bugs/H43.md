# H43: one write error ruined a monitor's database

**How it showed.** Writes, syncs and renames failed at random, and then the power was cut. Two monitors could not open their databases, and the store never started again.

**Cause.** Ceph's RocksDB (6.8) deletes a new file if the sync or rename that publishes it fails, even if that took effect. Every opening publishes a new list of tables, and a compaction publishes a new table.
Our checks of [L13](L13.md) added an opening and a compaction to each start, and took their write errors for damage. With one operation in ten failing, 21 of 217 openings ruined the database, 2 of them in the compaction.

**Fix.** If the current list is missing and no log was begun under it, the launcher goes back to the list before it (`testing/infra/src/ceph/monitor_files.rs`). That gave the other 19 databases their exact contents back.
The check compacts a copy. A write error in a check ends the start, and no longer marks the disk as damaged.

**Test.** `monitors_return_after_a_write_error_on_each`, in `testing/infra/src/ceph/test_store.rs`, and `only_an_opening_under_which_nothing_was_written_is_undone`, beside the code.

**Cost.** A monitor's start links its tables into a second folder for a moment.

A failed sync in a flush or compaction of the monitor's own is [K46](K46.md).

**Attacked.** An independent check only read the fix, and found nothing. A copy that a killed check leaves behind is removed before its folder is used again, and a `CURRENT` that names no list is left alone.
