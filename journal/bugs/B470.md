# B470: lost replies stopped an upgrade, if their object also had a dead value

**Found** by the first test that opens [old mirrors](../old-data.md#mirrors-long-notes-and-the-ids-of-actions).

**Seen.** A stopped cluster had lost objects, but no live large value. A new version refused to take over, and named an object that had replies and a value that was later overwritten. Nothing was changed.

**Cause.** The check reads large values, so it met the loss. It then tried to replace all that the object held, also the replies, which no mirror has and no check reads.

**Fix.** The check forgets the kinds that it does not read, as an export already did (`Detour::for_kinds`).

**Test.** `rows_and_timers_are_read_from_old_mirrors` failed before.
