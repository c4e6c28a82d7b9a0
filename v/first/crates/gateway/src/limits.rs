//! Every size and time that the gateway keeps to. `docs/api.md` states those that clients can see.

use std::time::Duration;

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;

// What a client may send.
pub(crate) const ID_BYTES: usize = 128;
pub(crate) const KEY_BYTES: usize = KIB;
pub(crate) const CALL_BYTES: usize = MIB;
pub(crate) const BATCH_BYTES: usize = 64 * MIB;
pub(crate) const BATCH_LINES: usize = 10_000;
pub(crate) const NESTING: usize = 100;

// How long a client may take.
pub(crate) const CONNECTIONS: usize = 20_000;
pub(crate) const STREAMS_PER_CONNECTION: u32 = 1024;
pub(crate) const IDLE_CONNECTION: Duration = Duration::from_secs(60);
pub(crate) const SENDING_A_BODY: Duration = Duration::from_secs(30);
pub(crate) const READING_A_CHUNK: Duration = Duration::from_secs(30);

// How much is held for clients.
pub(crate) const BACKLOG_CALLS: usize = 500_000;
pub(crate) const BACKLOG_BYTES: usize = 256 * MIB;
pub(crate) const ARRIVING_BYTES: usize = 256 * MIB;
pub(crate) const UNREAD_BYTES: usize = 512 * MIB;
/// A longer result gives way to `retry` once half of [`UNREAD_BYTES`] is in use.
pub(crate) const SMALL_RESULT_BYTES: usize = KIB;
pub(crate) const QUEUED_SUBMISSIONS: usize = 4096;
pub(crate) const QUEUED_FRAMES: usize = 64;

// Overload: see `admission`.
pub(crate) const CONGESTED_AGE: Duration = Duration::from_millis(1500);
pub(crate) const CONGESTED_BACKLOG: Duration = Duration::from_millis(500);
pub(crate) const CONGESTION_ENDS: Duration = Duration::from_secs(2);
pub(crate) const LEAST_BACKLOG_CALLS: usize = 1000;

// The way to the log and back.
pub(crate) const SUBMISSION_CALLS: usize = 1024;
pub(crate) const SUBMISSION_BYTES: usize = 256 * KIB;
pub(crate) const RECORD_BYTES: usize = 512 * KIB;
/// The least time between two appends, while one is in flight.
pub(crate) const APPEND_SPACING: Duration = Duration::from_millis(2);
/// How long replies wait for the rest of their submission, to leave in one write.
pub(crate) const REPLY_LINGER: Duration = Duration::from_millis(1);
pub(crate) const CHUNK_BYTES: usize = 128 * KIB;

// When to try again, and when to give up.
pub(crate) const DEADLINE: Duration = Duration::from_secs(5);
pub(crate) const SWEEP: Duration = Duration::from_millis(10);
pub(crate) const LEAST_STALL: Duration = Duration::from_millis(50);
pub(crate) const SICK_SHARD: Duration = Duration::from_secs(1);
pub(crate) const UNREAD_SHARD: Duration = Duration::from_millis(300);
pub(crate) const REPLY_OVERDUE: Duration = Duration::from_secs(1);
pub(crate) const REPLY_OVERDUE_AFTER_BREAK: Duration = Duration::from_millis(50);
pub(crate) const SILENT_WORKER: Duration = Duration::from_secs(3);
pub(crate) const REDIAL: Duration = Duration::from_millis(50);

// Readiness.
pub(crate) const RECENT_REPLY: Duration = Duration::from_millis(250);
pub(crate) const PROBE: Duration = Duration::from_secs(1);
