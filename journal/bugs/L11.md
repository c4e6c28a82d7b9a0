# L11: one bit beside the records emptied all three replicas

**How it showed.** One flipped bit in `partition.metadata` or in `log-start-offset-checkpoint` made a broker drop a log. It was then elected, and the other two dropped theirs.

**Cause.** Kafka believes the small files beside its records, which have no checksums, and the launcher checked only the records.

**Fix.** Kafka gets none of those files unchecked (`testing/infra/src/kafka/notes.rs`). What follows from the records is made anew before every start: the lists of offsets, the vote, and any index that does not match its segment.
The rest must agree with checksummed records, or the disk counts as lost: the node's identity, each topic ID, each list of epochs, and the controllers' snapshots.

**Test.** `a_bit_is_flipped_in_each_kind_of_file` and `each_kind_of_file_is_cut_in_half`, in `crates/log/tests/log/kafka.rs`, and the tests in `notes.rs`.

**Cost.** Every start recovers each log's last segment, even after a clean stop. Until its next trim, a restarted broker may again show trimmed records of its first segment, as it could after a crash.

**Attacked.** An independent check tried both cases that first showed the bug again, on the final fix. Nothing was lost.
