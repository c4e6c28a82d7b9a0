# H107: `upgrade` waits without end if a large value is lost

**Found.** By a review of the fix for [L47](L47.md).

**Seen.** With one live large value lost, `upgrade --check` failed at once and named the object. `upgrade` itself said nothing for the minute that it was watched. Calls went on under the old version.

**Cause.** The new workers' check reads large values. A load that is not urgent takes a missing object for one that clean-up has removed, and waits for the next checkpoint, which has the same hole. That stage of the command has no limit.

**Still open.** No fix was tried, and no test shows it. A new worker should refuse the upgrade once two checkpoints lack the same object. Meanwhile run `upgrade --check` first.
