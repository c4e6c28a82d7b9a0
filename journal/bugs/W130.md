# W130: a run counted although its callee had seen half a set-up

**Found** by a review of the fix for [W115](W115.md), on real processes, and by CI. It was never released.

**Seen.** A function ran a set-up with a hidden flag, and called an entity on the same worker that uses it. Each worker's first such call charged 100 for 119.

**Cause.** A failed trial discards the run if its function had made a call after its change. But naming the changes had already cleared the note of that.
The test passed whenever its first callee was on another worker, since that run ended early anyway.

**Fix.** The note stays until the function ends.

**Test.** The case of an abstract base in `test_nor_is_one_that_is_hard_to_follow`, which now calls its own entity first.

**Cost.** None.
