# L15: appends went on in a segment that the next start deleted

**How it showed.** One failed sync of a topic's folder, while the log started a new segment, lost the events that were committed afterwards.

**Cause.** The file `extent` already named the new segment, although the roll had reported an error. The log went on appending to the old one.

**Fix.** A roll that may have replaced `extent` must be finished before the stream takes another record. Each append tries it again, with the same file. A trim also deletes the files that an earlier trim failed to delete.

**Test.** `a_record_that_follows_a_failed_roll_is_kept`, in `crates/log/tests/log/bad_machine.rs`.

**Cost.** After such a failure, the stream refuses appends until the disk takes its small `extent` file.

**Attacked.** An independent check tried to find, by reading only, a crash or failed sync between the steps of a start or a roll that loses a record. It found none.
