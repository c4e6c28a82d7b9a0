# W13: an export by another version showed dropped entities

**How it showed.** An upgrade dropped a type and started a new one of that name. The earlier version's `export` then succeeded, and listed the dropped entities as the current ones.

**Cause.** The export ran the check of an upgrade. That lets an earlier version have its dropped data back, and a later one drop data.

**Fix.** An export by another version must read just what the workers read. Its type must be one of theirs, under the same stored name, and it stops at any data that only one of the two versions has dropped.

**Test.** `another_version_exports_only_the_data_that_the_workers_have` in `crates/epochwright/tests/upgrades.rs`.

**Cost.** None.
