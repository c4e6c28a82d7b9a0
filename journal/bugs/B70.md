# B70: a store that wrongly denies objects gets a sound upgrade refused

**Found** by a review of the fix for [H107](H107.md), on real processes.

**Seen.** A store's only endpoint answered `NoSuchKey` for 3 s while the new workers loaded. The upgrade was refused in 4 of 4 runs, with advice to restore the object. Before that fix it waited and succeeded.
Calls went on under the old version, and the next upgrade passed.

**Cause.** A failed load is read again at once, and there is no other endpoint to ask.

**Fix.** A denial now counts only if a listing lacks the object too, as it does for a lone endpoint of several ([K45](K45.md)). Otherwise the worker loads that part again every 4 s.
A minute after its first such doubt, it believes denials all the same. A store can go on listing an object whose data it has lost, and the upgrade would then wait without end again.

**Rejected.** A pause alone before the second read would delay every true refusal by as long as the longest denial that it covers.
We first gave each load a minute of its own. On real processes, an upgrade then waited 120 s for a lost object that was still listed, and over 200 s for a store that denied every read, since each checkpoint starts a new load.

**Test.** `a_load_outlasts_the_denial_of_an_object_that_the_store_lists` fails without the fix. `a_denial_counts_at_once_if_a_listing_agrees_and_otherwise_in_the_end` keeps the fix for H107. Both are in `crates/node/src/worker/storage/losses.rs`, and use a paused clock.
We ran the first case again on real processes, and the upgrade passed in 3 of 3 runs.

**Cost.** A part of an upgrade's load that misses an object twice also lists the store. A lost object that is still listed is named a minute later.

**Limits.** A store that leaves an object out of its listing too looks just like one that has lost it. So does one that denies any object a minute or more after the first. The upgrade is then refused, and nothing changes.
