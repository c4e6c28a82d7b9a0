# H56: a worker that checked a large map for an upgrade was evicted as stuck

**How it showed.** An independent check started a new version whose check of one sorted map took about 40 s. Its worker was evicted, and then each heir, for minutes.

**Cause.** A check showed progress after each batch of slices. That bounds the time of our own work, but a check runs the application's conversions.

**Fix.** Each checked entry counts as progress.

**Test.** `a_check_shows_progress_after_each_entry`. With real processes, that cluster was ready after 45 s.

**Cost.** Three atomic operations for each checked entry.

**Limits.** The conversion of one entry that takes over 18 s still looks like a stall.
