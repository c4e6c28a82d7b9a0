//! The sizes that shape snapshots. Readers do not depend on them, so they may change at any time.

/// The defaults suit production; `journal/compaction.md` has the measurements behind them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tuning {
    /// The unit of checksums, and the least that a lookup reads.
    pub block_bytes: u64,
    /// How much a load reads and merges at a time.
    pub slice_bytes: u64,
    /// How many groups of partitions a load works on at a time. At least 1.
    pub parallel_groups: usize,
    /// The small segments of this many checkpoints are merged at once.
    pub minor_checkpoints: usize,
    /// About this many runs of one size are merged into one of the next. At least 2.
    pub fan_in: u64,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            block_bytes: 16 << 10,
            slice_bytes: 16 << 20,
            parallel_groups: 8,
            minor_checkpoints: 8,
            fan_in: 8,
        }
    }
}

impl Tuning {
    /// For tests and simulation: a few hundred bytes of state reach every path.
    pub const TINY: Self = Self {
        block_bytes: 48,
        slice_bytes: 2048,
        parallel_groups: 8,
        minor_checkpoints: 2,
        fan_in: 2,
    };

    /// The size of a compaction's objects. Appends wait while one is written to a disk they share.
    pub(crate) fn merged_bytes(&self) -> u64 {
        self.slice_bytes / 4
    }

    /// How much is read at once to bring a short large value with its neighbours.
    pub(crate) fn neighbourhood_bytes(&self) -> u64 {
        self.block_bytes * 4
    }

    /// Below this, a request costs more than its bytes.
    pub(crate) fn small_bytes(&self) -> u64 {
        self.slice_bytes / 64
    }
}
