//! The limits on recording what epochs write.

use std::time::Duration;

pub(crate) struct Outputs {
    /// Outputs whose shard has stalled may take this fraction of the largest cut. The rest is for its plan
    /// and its late input.
    pub(crate) late_inline_divisor: usize,
    /// The size of an output's records in a shard. Calls share the shard, and wait behind each.
    pub(crate) piece_bytes: usize,
    /// The most records that one worker appends at a time.
    pub(crate) pieces_in_flight: usize,
    /// The longest that a worker waits for a shard that takes no record, however slow the log has been.
    pub(crate) max_patience: Duration,
    /// For how many epochs a worker repeats its reports. They may contain outputs, so repeating all would
    /// flood worker 0 whenever the log is slow.
    pub(crate) repeated_reports: u64,
    /// Reports with attachments are large. They are repeated for half as many epochs, and only each time that
    /// no cut has been accepted for this many of the pauses between repeats.
    pub(crate) attachment_pauses: u32,
    /// A worker's attachments to cuts that are not accepted yet take at most this many of its shares. So
    /// worker 0's appends stay within what the log's client queues.
    pub(crate) attached_shares: usize,
    /// How many members read attachments in a recovery. More would only wait for the log's leader.
    pub(crate) attachment_readers: usize,
    /// A recovery holds about one of the log's largest records of outputs for each member at a time, since
    /// each is copied several times on its way. It holds at most this many, since few members read them.
    pub(crate) records_in_a_round: usize,
}

pub(super) const OUTPUTS: Outputs = Outputs {
    late_inline_divisor: 8,
    piece_bytes: 512 << 10,
    pieces_in_flight: 16,
    max_patience: Duration::from_secs(2),
    repeated_reports: 8,
    attachment_pauses: 4,
    attached_shares: 8,
    attachment_readers: 8,
    records_in_a_round: 16,
};
