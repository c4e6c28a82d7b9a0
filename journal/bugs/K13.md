# K13: the first upgrade from an older build checks less

**Found** in the work on [declared shapes](../declared-shapes.md).

**Seen.** In the upgrade from cd38d0cb, `same_types_as` turned the whole comparison off. And two `rename`s that exchanged their members' names could be removed unnoticed.

**Cause.** That build inferred the shape of a type without `#[value]`, and could not see the names in its code.

**Fix.** The declaration fills only the gaps of the old shape. A difference that the comparison can see is still refused.

**Test.** `no_change_passes_in_the_upgrade_that_marks_or_wraps_a_type` in `testing/apps/chains/tests/declarations`.

**Cost.** None.

**Still open.** No check can see the removed attributes. Take two old programs: one with `{ seat, row }`, and one with `{ #[serde(rename = "seat")] row, #[serde(rename = "row")] seat }`.
They leave the same bytes and the same shape. The new `{ row, seat }` reads the first one's data rightly, and must open it, since members may be reordered. It misreads the second one's.
The check has only the bytes, the shape and the new program, so it gives both the same answer. The old program could tell, but it is not there to ask, and has no command for that.
`two_renamings_that_an_earlier_release_did_not_record_cannot_be_removed` is expected to fail.

No release up to b852ea0f recorded [outlines](../declared-changes.md). So the first upgrade from one of those is checked only by its values, and can miss what [W140](W140.md), [W149](W149.md) and [W154](W154.md) describe.
