# L16: a late PUT replaced a merged object

**How it showed.** The store left one PUT of a merged object unanswered, and failed one read when the merge was tried again. The first PUT landed later. After a restart, none of 825 deposits could be read.

**Cause.** A compaction that gave up a merge used that merge's name for its next object.

**Fix.** Giving up a merge uses up its name. The object that lands late is garbage, which clean-up deletes.

**Test.** `a_put_of_a_merge_that_was_given_up_may_land_late`, in `crates/snapshot/tests/snapshots/damage.rs`, delays each request of a compaction in turn.

**Cost.** None.

**Attacked.** An independent check tried no new case. It read the test, which delays each request of a compaction in turn.
