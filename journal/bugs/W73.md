# W73: an export shows the mark of a purge as an entity

**Found** by two independent checks on real processes.

**Seen.** A type was dropped, purged and taken back. Each export then had an entity with the empty key and default fields.

**Cause.** A purge leaves its mark under the empty key, and the exporter listed every row.

**Fix.** Exports and the console leave out that key, which no entity can have.

**Test.** `the_mark_of_a_purge_is_not_exported` in `testing/apps/chains/tests/upgrades.rs`.

**Cost.** None.
