# K46: a failed sync can ruin a Ceph monitor's database

**Found** as the limit of the fix for [H43](H43.md), which has the cause: Ceph's RocksDB deletes a new file if the sync that publishes it fails.

**Seen.** After such a failure in a monitor's own flush or compaction, its list of tables names one that is gone. One such monitor was refilled, but two at once stopped the store.

**Fix.** The inputs of that flush or compaction are still there. So if a database does not open, the launcher takes the last change out of its list, first in a copy. It undoes a flush only if the older write-ahead log is still there.
A database that then opens counts as an old copy, and votes only after all three have been compared. Preventing the failure would take another build of Ceph.

**Test.** `two_monitors_return_after_a_failed_sync_of_a_new_table` ends two running monitors in that very sync, with a preloaded library, and deletes their new tables. With a real error we saw RocksDB delete the table itself, but only after a pause of a second. A monitor that writes meanwhile aborts with its database whole, so a test of that kind passed without reaching the fix.

**Cost.** None.
