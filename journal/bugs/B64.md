# B64: a lost index note still stops upgrades, backups and purges

**Found.** By a review of the fix for [L47](L47.md).

**Seen.** After the loss of one object, calls and `export` worked. But `upgrade --check`, `backup` and `purge` failed, and named only the object. Since that fix, the export no longer names the entities.

**Cause.** A note is computed only after a call's fetch has failed. Those commands and the scrub still count it as a lost value.

**Fix.** New notes are [in a map](L47.md#notes-in-a-map), which has a mirror. For those of earlier releases none was built. The owner should compute the lost notes of a partition when its scrub meets the loss, and save them again.
The check could simply pass over notes, but that is not safe. An upgrade that drops or changes an index leaves a lost note that [can no longer be computed](L47.md), so the entity would be locked for good.

**Test.** `an_upgrades_check_needs_no_lost_index_note` was expected to fail before.

**Still open** for the notes of earlier releases. Put the object back, or call a writing function on every entity of the type. In one run, `upgrade` and `purge` passed after that.
