# H107: `upgrade` waits without end if a large value is lost

**Found.** By a review of the fix for [L47](L47.md).

**Seen.** With one live large value lost, `upgrade --check` failed at once and named the object. `upgrade` itself said nothing for the minute that it was watched. Calls went on under the old version.

**Cause.** The new workers' check reads large values. A load that is not urgent takes a missing object for one that clean-up has removed, and waits for the next checkpoint, which has the same hole. That stage of the command has no limit.

**Still open.** No fix was built. A new worker should refuse the upgrade once two checkpoints lack the same object, but a failed load reports only a message. Counting failures instead could refuse a sound upgrade whose slow check clean-up overtakes twice.
`a_new_version_stops_if_one_checkpoint_after_another_cannot_be_checked` is expected to fail. Meanwhile run `upgrade --check` first.
