//! The sizes, thresholds and timeouts of snapshots, each with its reason.
//!
//! The stored format does not depend on them, so they may change at any time.

use std::time::Duration;

/// The defaults suit production; `journal/compaction.md` has the measurements behind them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tuning {
    /// The unit of checksums and compression. It is small, because a lookup reads a whole block.
    pub block_bytes: u64,
    /// How much a load reads and merges at a time. It bounds the memory of loads and compactions.
    pub slice_bytes: u64,
    /// How many groups of partitions a load works on at a time, to overlap reads and merges.
    /// At least 1.
    pub parallel_groups: usize,
    /// A minor compaction merges this many checkpoints. Each unmerged one costs a load a request.
    pub minor_checkpoints: usize,
    /// About this many runs of one size are merged into one run. A higher value means fewer
    /// rewrites, but more reads in a restore. At least 2.
    pub fan_in: u64,
    /// How many requests one operation has in flight, which hides the store's latency.
    pub parallel_requests: usize,
    /// How many batches a load reads ahead of its merge. This bounds its buffers to about four
    /// slices for each parallel group.
    pub batches_ahead: usize,
    /// A generous guess at a manifest's size, so that one request usually gets all of it.
    pub manifest_bytes_per_partition: u64,
    /// Bounds the small segments that are kept in memory while a stack is merged, in slices.
    pub held_slices: u64,
    /// About how many blocks the first round of a reply lookup reads, unless it has more IDs. A few
    /// IDs then need only one round.
    pub first_round_blocks: usize,
    /// A stack of small rows is merged whole once its newer runs reach this share of the oldest.
    /// This bounds the overwritten rows that a restore reads.
    pub rows_growth_percent: u64,
    /// A stack of large values is merged whole once dead ones add this much to the live ones. They
    /// are most of the bytes, so the bound is tighter.
    pub fields_garbage_percent: u64,
    /// After any change, garbage is counted within this many checkpoints, because deleting a large
    /// value makes much garbage with few bytes.
    pub garbage_count_checkpoints: u64,
    /// Objects are rewritten while their dead segments add more than this to the live ones, so that
    /// an idle partition cannot pin large objects.
    pub pinned_percent: u64,
    /// The shortest usual time between checkpoints. The limits that are counted in checkpoints also
    /// count this much time as one, so that they are reached in an idle cluster too.
    pub usual_checkpoint_gap: Duration,
    /// A backup or a restore begins no further object while it holds this many slices in memory. It is
    /// enough to keep all its parallel requests busy with merged objects.
    pub copied_slices: u64,
    /// Whether objects get parity. It adds 4% and at least 5 KiB, which would dwarf tiny objects.
    pub writes_parity: bool,
    /// Whether objects get mirrors. Only tests go without, to make damage that is beyond repair.
    pub writes_mirrors: bool,
}

impl Default for Tuning {
    fn default() -> Self {
        Self::DEFAULT
    }
}

impl Tuning {
    pub const DEFAULT: Self = Self {
        block_bytes: 16 << 10,
        slice_bytes: 16 << 20,
        parallel_groups: 8,
        minor_checkpoints: 8,
        fan_in: 8,
        parallel_requests: 32,
        batches_ahead: 3,
        manifest_bytes_per_partition: 4096,
        held_slices: 8,
        first_round_blocks: 64,
        rows_growth_percent: 50,
        fields_garbage_percent: 15,
        garbage_count_checkpoints: 64,
        pinned_percent: 25,
        usual_checkpoint_gap: Duration::from_millis(500),
        copied_slices: 16,
        writes_parity: true,
        writes_mirrors: true,
    };

    /// For tests and simulation: a few hundred bytes of state reach every path.
    pub const TINY: Self = Self {
        block_bytes: 48,
        slice_bytes: 2048,
        minor_checkpoints: 2,
        fan_in: 2,
        writes_parity: false,
        writes_mirrors: false,
        ..Self::DEFAULT
    };

    /// The size of a compaction's objects. It is small, because on a shared disk appends wait
    /// while one is written.
    pub(crate) fn merged_bytes(&self) -> u64 {
        self.slice_bytes / 4
    }

    /// A minor compaction is due after this many checkpoints, however few had changes, if those may
    /// hide garbage. A major compaction cannot look past unmerged segments.
    pub(crate) fn max_unmerged_checkpoints(&self) -> u64 {
        4 * self.minor_checkpoints as u64
    }

    /// A job has only one merge that is larger than this.
    pub(crate) fn long_merge_bytes(&self) -> u64 {
        4 * self.slice_bytes
    }

    /// How much is read at once to bring a short large value with its neighbours.
    pub(crate) fn neighbourhood_bytes(&self) -> u64 {
        self.block_bytes * 4
    }

    /// How much a scrub reads at once. A checkpoint or an append may have to wait behind that.
    pub(crate) fn scrub_bytes(&self) -> u64 {
        self.slice_bytes / 16
    }

    /// Below this, a request costs more than its bytes.
    pub(crate) fn small_bytes(&self) -> u64 {
        self.slice_bytes / 64
    }
}

/// The values of the real stores in `backend`.
#[cfg(feature = "s3")]
pub(crate) struct BackendTuning {
    /// A request also goes to the next gateway after this, plus the time for its bytes at
    /// `slowest_rate`. A healthy store answers sooner.
    pub(crate) hedge_delay: Duration,
    /// The lowest healthy transfer rate in bytes per second, so that large requests are not hedged
    /// only for their size.
    pub(crate) slowest_rate: f64,
    /// A request of up to this size is copied once just for being late.
    pub(crate) small_bytes: u64,
    /// A larger one is copied once its gateway's answer to a ping is this far behind another's.
    pub(crate) silence: Duration,
    /// Or once it has had twice the time that a sample of this size suggests.
    pub(crate) sample_bytes: u64,
    /// Or else after this many hedge delays for each gateway asked, since one may hang only on large requests.
    pub(crate) busy_factor: u32,
    /// Once every gateway has been asked, a request fails after this many hedge delays without a step.
    /// A retry would only add load to a slow store.
    pub(crate) timeout_factor: u32,
    /// A transfer that has moved this many more bytes has made a *step*. So a trickle counts as silence.
    pub(crate) step_bytes: usize,
    /// The sockets at both ends can hold this much of an upload, and do not show how it advances.
    pub(crate) buffered_bytes: u64,
    /// While the store answers other requests, those bytes get the time that they take at this rate.
    pub(crate) buffered_rate: f64,
    /// How many hedge delays one gateway's word that an object is missing waits for a second.
    pub(crate) doubt_factor: u32,
    /// How much of a slow answer is remembered after each faster one, so that the hedge delay
    /// shrinks gradually.
    pub(crate) slowness_decay: f64,
    /// How long a gateway that failed is tried last. A frozen one then delays few requests.
    pub(crate) avoid_for: Duration,
    /// The gap between requests after a first `SlowDown`.
    pub(crate) least_gap: Duration,
    /// The gap after many. Full speed is back twice this long after they end.
    pub(crate) longest_gap: Duration,
    /// More reads would only queue in a busy store, and look late there. One that keeps up gets more.
    pub(crate) parallel_reads: usize,
    /// How long a signed URL is valid. S3 allows clocks to differ by as much in other requests.
    pub(crate) signed_for: Duration,
    /// S3 closes a connection that has been idle for about 20 s, and a request that is sent just then fails.
    pub(crate) idle_connection: Duration,
}

#[cfg(feature = "s3")]
pub(crate) const BACKEND: BackendTuning = BackendTuning {
    hedge_delay: Duration::from_millis(250),
    slowest_rate: 16e6,
    small_bytes: 4_000_000,
    silence: Duration::from_secs(1),
    sample_bytes: 1_000_000,
    busy_factor: 16,
    timeout_factor: 40,
    step_bytes: 64 << 10,
    buffered_bytes: 8_000_000,
    buffered_rate: 10e3,
    doubt_factor: 8,
    slowness_decay: 0.9,
    avoid_for: Duration::from_secs(10),
    least_gap: Duration::from_millis(25),
    longest_gap: Duration::from_secs(2),
    parallel_reads: 48,
    signed_for: Duration::from_secs(900),
    idle_connection: Duration::from_secs(15),
};
