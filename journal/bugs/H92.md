# H92: one slow name could keep all workers from joining

**Found** while repeating the runs on [a partly slow store](../partly-slow-store.md), whose test spared the name `probe`.

**Seen.** While the store was slow for that one name, no restarted worker was admitted. If all had restarted, nothing committed.

**Cause.** Every worker probed the store by asking for that name, and counted as cut off from the store without an answer. In a store with a tenth of its names slow, that is one case in ten.

**Fix.** A worker whose last probe is unanswered takes the next of four names.

**Test.** `workers_start_although_the_name_that_they_probe_is_slow`.

**Cost.** None.

**Limits.** All four are slow in one such store of 10,000.
