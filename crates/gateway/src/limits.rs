//! Every size and time that the gateway keeps to. `docs/guide/http-api.md` states those that clients can see.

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
/// The files that are kept from clients, for the log and the workers.
pub(crate) const OWN_FILES: usize = 512;
pub(crate) const STREAMS_PER_CONNECTION: u32 = 1024;
pub(crate) const IDLE_CONNECTION: Duration = Duration::from_secs(60);
pub(crate) const SENDING_A_BODY: Duration = Duration::from_secs(30);
pub(crate) const READING_A_CHUNK: Duration = Duration::from_secs(30);

// How much is held for clients.
pub(crate) const BACKLOG_CALLS: usize = 500_000;
/// The same while calls wait so long that they are about to time out.
pub(crate) const HOPELESS_BACKLOG_CALLS: usize = 1000;
/// The part of the backlog that reads may take, so that a flood of them has no call refused.
pub(crate) const BACKLOG_READS: usize = 200_000;
pub(crate) const BACKLOG_BYTES: usize = 256 * MIB;
pub(crate) const ARRIVING_BYTES: usize = 256 * MIB;
pub(crate) const UNREAD_BYTES: usize = 512 * MIB;
/// A longer result or error gives way to `retry` once half of [`UNREAD_BYTES`] is in use.
pub(crate) const SMALL_RESULT_BYTES: usize = KIB;
pub(crate) const QUEUED_SUBMISSIONS: usize = 4096;
pub(crate) const QUEUED_FRAMES: usize = 64;
/// How long calls are refused after a worker says that it has no room for its partitions.
pub(crate) const OUT_OF_MEMORY: Duration = Duration::from_secs(1);

// The way to the log and back.
pub(crate) const SUBMISSION_CALLS: usize = 1024;
pub(crate) const SUBMISSION_BYTES: usize = 256 * KIB;
/// Small, because an epoch cannot take part of a record.
pub(crate) const RECORD_BYTES: usize = 64 * KIB;
/// The bounds on the time between two appends, while one is in flight.
pub(crate) const MIN_SPACING: Duration = Duration::from_millis(2);
pub(crate) const MAX_SPACING: Duration = Duration::from_millis(6);
/// A worker runs a whole batch of reads before it turns to its next step.
pub(crate) const READ_BATCH_BYTES: usize = 16 * KIB;
pub(crate) const CHUNK_BYTES: usize = 128 * KIB;

// When to try again, and when to give up.
pub(crate) const DEADLINE: Duration = Duration::from_secs(5);
pub(crate) const SWEEP: Duration = Duration::from_millis(10);
/// A sweep that is later than this shows that the process was stopped.
pub(crate) const LATE_SWEEP: Duration = Duration::from_millis(250);
pub(crate) const MIN_STALL: Duration = Duration::from_millis(50);
pub(crate) const SICK_SHARD: Duration = Duration::from_secs(1);
pub(crate) const UNREAD_SHARD: Duration = Duration::from_millis(300);
pub(crate) const REPLY_OVERDUE: Duration = Duration::from_secs(1);
pub(crate) const REPLY_OVERDUE_AFTER_BREAK: Duration = Duration::from_millis(50);
pub(crate) const SILENT_WORKER: Duration = Duration::from_millis(1250);
pub(crate) const DIALLING: Duration = Duration::from_secs(1);
pub(crate) const DETOUR_REVIEW: Duration = Duration::from_secs(2);
pub(crate) const REDIAL: Duration = Duration::from_millis(50);

// Readiness.
pub(crate) const RECENT_REPLY: Duration = Duration::from_millis(250);
pub(crate) const PROBE: Duration = Duration::from_secs(1);
