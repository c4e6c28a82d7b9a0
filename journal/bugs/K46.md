# K46: a failed sync can ruin a Ceph monitor's database

**Found** as the limit of the fix for [H43](H43.md), which has the cause: Ceph's RocksDB deletes a new file if the sync that publishes it fails.

**Still open** for a monitor's own flushes and compactions. One such monitor is refilled, but two at once stop the store. No fix was tried.

**Test.** None. It would have to fail one particular sync inside each of two running monitors.
