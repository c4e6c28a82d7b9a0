# B32: large actions cannot be listed

**Found** by an independent check on real processes.

**Seen.** With 110 stuck actions of 60 KB, `actions list` and `give-up --all-stuck` failed.

**Cause.** A queue read a hundred records in one range, which may return 16 MiB, and only then cut the page. A claim likewise counted only the arguments of the records that it took, and not their results.

**Fix.** A queue is read in pieces of 16 records. Pages and claims count whole records as they are stored.

**Test.** `many_actions_with_large_results_are_claimed_and_listed` in `crates/epochwright/tests/actions.rs`.

**Cost.** A page may need seven fetches from a queue's owner instead of one. That was not measured.
