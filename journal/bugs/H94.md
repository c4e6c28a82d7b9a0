# H94: one nearly full disk and one dead replica stopped all commits

**Found** by an independent check of the fix for [K28](K28.md), which had caused it.

**Seen.** Another file left 100 MB free on one replica's disk of 2 GB. When a second replica was killed, nothing committed, although the log was nearly empty. fb3f8a36 went on.

**Cause.** The reserve followed the size of the whole disk. With a replica down, the fuller of the other two counts.

**Fix.** The reserve is at most half of what the log can have: its own files and the free space. That disk thus counts as one of 100 MB. The journal's segments follow the reserve as it changes. The same holds for a lone log.

**Test.** `a_disk_that_something_else_has_nearly_filled_still_makes_a_majority`.

**Cost.** With under 640 MB free, each look at the disk also lists the log's files.

**Limits.** A log that itself holds over 640 MB keeps its whole reserve, since freeing its journal can take that much.
