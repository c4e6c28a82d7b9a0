# B70: a store that wrongly denies objects gets a sound upgrade refused

**Found** by a review of the fix for [H107](H107.md), on real processes.

**Seen.** A store's only endpoint answered `NoSuchKey` for 3 s while the new workers loaded. The upgrade was refused in 4 of 4 runs, with advice to restore the object. Before that fix it waited and succeeded.
Calls went on under the old version, and the next upgrade passed.

**Cause.** A failed load is read again at once, and there is no other endpoint to ask.

**Still open.** No fix was tried, and no test shows it. A pause before the second read would only move the limit. We kept the fix for H107, since a refusal that changes nothing is better than a wait without end.
