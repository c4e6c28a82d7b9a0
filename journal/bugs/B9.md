# B9: a purge left the earlier value of a converted field

**How it showed.** A field was converted by an upgrade and then overwritten. `purge` succeeded, and the old value was still in the store.

**Cause.** A converted value is stored under a new ID. The value under the earlier ID stayed, as live data that nothing read.

**Fix.** Writing a converted field removes it under its earlier IDs, in both languages. No version could have read those again: going back is refused once a converted field has been written. The data of a dropped field stays, as the guide says: it was neither deleted nor overwritten, and an earlier version is promised to get it back.

**Test.** `assigning_a_converted_field_removes_its_earlier_value` in `crates/epochwright/tests/upgrades.rs`, and a test with a real purge in `python/tests/test_upgraded_values.py`.

**Cost.** None. An earlier value that a build from before this fix left behind goes with the field's next assignment.
