# W13: an export by another version showed dropped entities

**How it showed.** An upgrade dropped a type and started a new one of that name. The earlier version's `export` then succeeded, and listed the dropped entities as the current ones.

**Cause.** The export ran the check of an upgrade. That lets an earlier version have its dropped data back, and a later one drop data.

**Fix.** An export by another version must read just what the workers read. Its type must be one of theirs, under the same stored name, and it stops at any data that only one of the two versions has dropped. The console of a gateway of another version had no check at all, and now has the same one.

**Test.** `another_version_exports_only_the_data_that_the_workers_have` in `testing/apps/chains/tests/upgrades.rs`, and `test_another_version_does_not_show_dropped_entities` in `python/tests/test_upgraded_values.py`.

**Cost.** None.

**Attacked.** An independent check read the export's check, and ran the tests. It found nothing.
