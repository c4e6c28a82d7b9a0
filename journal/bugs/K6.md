# K6: nothing read a follower's older files

**Found** in [the check of the replicated log](../replicated-log-check.md), which did not cover it.

**Seen.** A copy could be bad for as long as its replica did not restart, trim or lead.

**Cause.** Files were checked only when they were opened or served.

**Fix.** Each replica reads all its files at 16 MB/s, with 15 s between passes. Damage starts the usual rebuilding.

**Test.** `a_follower_mends_a_record_that_nobody_reads`.

**Cost.** That reading, and one segment of memory.

**Still open.** The reads go through the page cache, so damage beneath a cached page shows only once the kernel has dropped that page.
