# H27: a failed roll kept the embedded log from starting

**How it showed.** The disk was full while the log started a new segment. After a later crash the log refused to start, and said that records were missing.

**Cause.** The failed roll left an empty segment, and appends went on in the old one. A later start took the empty file for the oldest segment.

**Fix.** A roll writes the draft of `extent` first, so a full disk usually leaves nothing behind, and appends go on. One that gets further is finished before the next append, as for [L15](L15.md). A start never takes a file without records for the oldest segment, unless it is also the newest. That covers a file whose creation failed halfway, and those that earlier builds left.

**Test.** `what_a_failed_roll_has_left_is_not_taken_for_the_oldest_segment` and `a_roll_that_finds_the_disk_full_holds_up_no_append`, in `crates/log/tests/log/bad_machine.rs`.

**Cost.** None.

**Attacked.** An independent check tried to find, by reading only, a crash or failed sync between the steps of a start or a roll that loses a record. It found none.
