# H94: one nearly full disk and one dead replica stopped all commits

**Found** by an independent check of the fix for [K28](K28.md), which had caused it.

**Seen.** Another file left 100 MB free on one replica's disk of 2 GB. When a second replica was killed, nothing committed, although the log was nearly empty. fb3f8a36 went on.

**Cause.** The reserve followed the size of the whole disk. With a replica down, the fuller of the other two counts.

**Fix.** The reserve is at most half of what the log can have: its own files and the free space. That disk thus counts as one of 100 MB. The journal's segments follow the reserve as it changes. The same holds for a lone log.

A second check put 150 MB of events on such a disk. Input was then still refused for good, so `up` never got ready, and `purge` could not drop those events.
So the limits for calls and epochs follow at most three quarters of what would be free after a trim. They now apply only while a checkpoint would about double the free space. With half, a segment's copy might not fit.

**Test.** `a_disk_that_something_else_has_nearly_filled_still_makes_a_majority` and `calls_are_not_refused_for_space_that_no_checkpoint_would_free`.

**Cost.** With under 640 MB free, each look at the disk also lists the log's files.
