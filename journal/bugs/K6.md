# K6: nothing read a follower's older files

**Found** in [the check of the replicated log](../replicated-log-check.md), which did not cover it.

**Seen.** A copy could be bad for as long as its replica did not restart, trim or lead.

**Cause.** Files were checked only when they were opened or served.

**Fix.** Each replica reads all its files at 16 MB/s, with 15 s between passes. Damage starts the usual rebuilding.

The first fix read through the page cache, which hid damage beneath a cached page. Each file is now dropped from the cache first, and the headers of the journal's segments are checked too.

**Test.** `a_follower_mends_a_record_that_nobody_reads` and `a_follower_finds_damage_that_the_page_cache_hides`. The second imitates the bad disk with a preloaded library. No real bad disk was tried.

**Cost.** Up to 16 MB/s of reads from the disk, and one segment of memory.
