# H109: a replica that crashed while it truncated its journal waited for both others

**Found** by an independent check of the core, on real processes.

**Seen.** One replica was down. A former leader returned with entries that had never been committed, and was killed while it cut them off. Started again, it waited for both others, and nothing committed until the third returned. Nothing was lost. fb3f8a36 does the same.

**Cause.** The replica shortened its journal first, and lowered its note in the machine's memory afterwards. After a crash in between, the disk had less than the note, and was taken for an old copy.

**Fix.** The note is lowered first. It gets the same value as before, only sooner, so it vouches for no disk that it would not have a moment later.

**Test.** `a_crash_just_after_a_truncation_leaves_a_note_that_the_disk_bears_out` in `crates/log/src/embedded/replica/journal_writer.rs`, which failed without the fix.
We ran the first case again. Without the fix the first such kill stopped commits. With it, calls committed within 1.2 s after each of eight.

**Cost.** One more write to memory for each truncation.

A kill while it starts had the same effect ([H450](H450.md)).
