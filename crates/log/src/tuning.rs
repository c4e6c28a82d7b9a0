//! The timeouts and sizes of the log and of the clients of Kafka, each with its reason.
//!
//! The settings that are only passed to librdkafka are in `kafka/settings.rs`.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

pub(crate) struct Tuning {
    /// How long an append, a trim or a query may wait for the log. It outlasts a leader election.
    pub(crate) timeout: Duration,
    /// Added to the times after which a log should have deleted a file. It covers a slow disk.
    pub(crate) deletion_margin: Duration,
    /// Bounds the memory of one client's unacknowledged appends to one stream.
    pub(crate) max_pending_bytes: usize,
    /// A fetcher ends a batch at this size. Larger batches would save little, and use more memory.
    pub(crate) read_batch_bytes: usize,
    /// How many batches may wait for a reader. It bounds the memory of a reader that is not polled.
    pub(crate) read_batches_ahead: usize,
    /// The pause between attempts to connect to a log that is unavailable.
    pub(crate) connect_pause: Duration,
    /// How often that wait is logged. A normal start is quicker, and logs nothing.
    pub(crate) connect_warning_interval: Duration,
    pub(crate) embedded: EmbeddedTuning,
    pub(crate) replica: ReplicaTuning,
    #[cfg(feature = "kafka")]
    pub(crate) kafka: KafkaTuning,
}

/// The embedded log.
pub(crate) struct EmbeddedTuning {
    /// An idle reader gets an empty batch this often, so that it can tell an idle stream from a
    /// broken connection.
    pub(crate) heartbeat: Duration,
    /// The pause between a client's attempts to reach the server. It adds to the downtime of a
    /// restart.
    pub(crate) reconnect_pause: Duration,
    /// The longest that a slow reader of the control log waits for a cut.
    pub(crate) slow_read_pause: Duration,
    /// Charged for each append on top of its bytes, so that the limit on bytes also bounds their
    /// number.
    pub(crate) append_overhead_bytes: usize,
    /// The level of zstd for records. Higher ones shrink calls little more, and delay them.
    pub(crate) compression_level: i32,
    /// A smaller record fits in one packet anyway.
    pub(crate) min_packed_bytes: usize,
    /// The server makes room for so many connections and files at its start.
    pub(crate) expected_files: usize,
    /// How many earlier starts of the server its folder remembers.
    pub(crate) max_starts: usize,
    /// The most appends in one group commit, and the most unacknowledged appends on one connection.
    /// One connection can therefore fill a group.
    pub(crate) max_group: usize,
    /// A trim frees whole segments, and recovery reads each into memory, so they are small.
    pub(crate) segment_bytes: u64,
    /// How often unused topics are closed: every ten minutes, with the default retention.
    pub(crate) idle_checks_per_retention: u32,
    /// A connection for publishing is closed after this long without use.
    pub(crate) idle_publisher: Duration,
    /// The most such connections of one client, for all topics. Each takes one of the server's files.
    pub(crate) max_publishers: usize,
}

/// The embedded log's replicas. journal/replicated-log.md and journal/log-under-load.md have the measurements.
pub(crate) struct ReplicaTuning {
    /// For the network and Raft. An append passes through many small tasks, and with more threads, each
    /// of those wakes another: four took a quarter more CPU time, and were no quicker.
    pub(crate) threads: usize,
    /// How often an idle leader shows its followers that it lives.
    pub(crate) heartbeat: Duration,
    /// The least and the most silence after which a follower gives up on its leader.
    pub(crate) election_timeout: Range<Duration>,
    /// How quickly that timeout falls back. It outlasts the calm between a busy network's bursts.
    pub(crate) timeout_half_life: Duration,
    /// How long before the timeout an election is prepared. It covers two round trips.
    pub(crate) canvass_ahead: Duration,
    /// The most uncommitted bytes of shards and topics, which is all that a cut can queue behind.
    /// With commits of 15 ms, it allows 140 MB/s.
    pub(crate) bulk_window_bytes: usize,
    /// The most for which a worker's input is gathered. Calls that were not previewed wait for it.
    pub(crate) max_input_pause: Duration,
    /// A smaller output passes through the leader. Two more messages would cost more than its bytes.
    pub(crate) min_copied_bytes: usize,
    /// How long a follower waits for a copy of an output. It outlasts TCP's repeat of a lost packet.
    pub(crate) copy_patience: Duration,
    /// For how long the leader sends whole entries after that. It bounds the cost of a worker whose copies get lost.
    pub(crate) copy_pause: Duration,
    /// How often the pause between failed elections doubles.
    pub(crate) max_election_doublings: u32,
    /// Until it has led this long, a leader hands over only for a large gain in speed.
    pub(crate) min_tenure: Duration,
    /// The least and the most time for which a leader answers later than a follower, before it hands over.
    pub(crate) patience: Range<Duration>,
    /// How often a replica reports to its clients when there is no election.
    pub(crate) report_interval: Duration,
    /// A client that has reached only followers for this long asks one of them to take over.
    pub(crate) unreachable_leader: Duration,
    /// A leader asks twice in that time whether a follower is wanted. One that is leaves after missing so many.
    pub(crate) missed_questions: u64,
    /// How often a client connects to the leader anew, to notice one that only keeps old connections.
    pub(crate) watch_renewal: Duration,
    /// A follower that lacks no more entries than this counts as up to date.
    pub(crate) in_sync_entries: u64,
    /// Starting a segment of the journal takes four syncs, so they are larger than a stream's.
    pub(crate) segment_bytes: u64,
    /// Bounds how many small entries a restart applies again.
    pub(crate) segment_entries: u64,
    /// How many full segments the journal keeps. The fewest serve a follower that is a little behind.
    /// The most give the workers ten seconds at full load to trim records before they are copied.
    pub(crate) closed_segments: RangeInclusive<usize>,
    /// A segment is not kept for the sake of this few untrimmed bytes.
    pub(crate) cheap_copy_bytes: usize,
    /// How often segments are retired, and trims reach the channels' files.
    pub(crate) tidy_interval: Duration,
    /// A retired segment is shortened by this much at a time.
    pub(crate) deletion_step_bytes: u64,
    /// The pause after each such step. It is divided among the waiting segments, so deletion keeps up.
    pub(crate) deletion_pause: Duration,
    /// How much of the journal is also in memory. Readers that keep up never touch the disk.
    pub(crate) recent_bytes: usize,
    /// A replica takes no more entries while this much waits for its disk. At half, a leader hands over.
    pub(crate) max_unsynced_bytes: usize,
    /// How many of the leader's requests a follower joins into one.
    pub(crate) max_merged_requests: usize,
    /// Bounds one step of copying a snapshot, which may have to open a large topic.
    pub(crate) catch_up_timeout: Duration,
    /// Bounds the wait until every running replica has emptied its journal.
    pub(crate) erasure_timeout: Duration,
    /// With less free space, the log takes no events. With half of it, it takes no input,
    /// and can still copy a segment of the journal.
    pub(crate) reserve_bytes: u64,
    /// The pace at which a replica checks its files: 100 GB in under two hours.
    pub(crate) scrub_bytes_per_second: f64,
    /// The pause before each such pass.
    pub(crate) scrub_pause: Duration,
}

/// The clients of Kafka.
#[cfg(feature = "kafka")]
pub(crate) struct KafkaTuning {
    /// A broker that takes longer over a request is treated as down.
    pub(crate) request_timeout: Duration,
    /// The pause before a retry. It is short, because it adds to the time of a failover.
    pub(crate) retry_pause: Duration,
}

pub(crate) const TUNING: Tuning = Tuning {
    timeout: Duration::from_secs(5),
    deletion_margin: Duration::from_secs(2),
    max_pending_bytes: 64 << 20,
    read_batch_bytes: 1 << 20,
    read_batches_ahead: 4,
    connect_pause: Duration::from_millis(100),
    connect_warning_interval: Duration::from_secs(5),
    embedded: EmbeddedTuning {
        heartbeat: Duration::from_secs(1),
        reconnect_pause: Duration::from_millis(50),
        slow_read_pause: Duration::from_millis(100),
        append_overhead_bytes: 256,
        compression_level: 1,
        min_packed_bytes: 1024,
        expected_files: 1 << 16,
        max_starts: 100,
        max_group: 4096,
        segment_bytes: 32 << 20,
        idle_checks_per_retention: 144,
        idle_publisher: Duration::from_secs(300),
        max_publishers: 8,
    },
    replica: ReplicaTuning {
        threads: 1,
        heartbeat: Duration::from_millis(25),
        election_timeout: Duration::from_millis(100)..Duration::from_secs(1),
        timeout_half_life: Duration::from_secs(10),
        canvass_ahead: Duration::from_millis(30),
        bulk_window_bytes: 2 << 20,
        max_input_pause: Duration::from_millis(4),
        min_copied_bytes: 16 << 10,
        copy_patience: Duration::from_millis(50),
        copy_pause: Duration::from_secs(1),
        max_election_doublings: 4,
        min_tenure: Duration::from_secs(5),
        patience: Duration::from_millis(500)..Duration::from_secs(64),
        report_interval: Duration::from_millis(250),
        unreachable_leader: Duration::from_secs(1),
        missed_questions: 10,
        watch_renewal: Duration::from_secs(5),
        in_sync_entries: 2000,
        segment_bytes: 96 << 20,
        segment_entries: 50_000,
        closed_segments: 1..=12,
        cheap_copy_bytes: 4 << 20,
        tidy_interval: Duration::from_millis(200),
        deletion_step_bytes: 1 << 20,
        deletion_pause: Duration::from_millis(15),
        recent_bytes: 32 << 20,
        max_unsynced_bytes: 256 << 20,
        max_merged_requests: 64,
        catch_up_timeout: Duration::from_secs(30),
        erasure_timeout: Duration::from_secs(30),
        reserve_bytes: 320 << 20,
        scrub_bytes_per_second: 16e6,
        scrub_pause: Duration::from_secs(15),
    },
    #[cfg(feature = "kafka")]
    kafka: KafkaTuning {
        request_timeout: Duration::from_secs(1),
        retry_pause: Duration::from_millis(20),
    },
};
