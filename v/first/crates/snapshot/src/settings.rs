//! The sizes that shape snapshots. Readers do not depend on them, so they may change at any time.

/// The defaults suit production; `journal/compaction.md` has the measurements behind them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Settings {
    /// The unit of checksums, and the least that a lookup reads.
    pub block_bytes: u64,
    /// How much is read and merged at a time, and so the size of a compaction's objects.
    pub slice_bytes: u64,
    /// The small segments of this many checkpoints are merged at once.
    pub sweep_checkpoints: usize,
    /// About this many runs of one size are merged into one of the next. At least 2.
    pub fan_in: u64,
}

impl Default for Settings {
    fn default() -> Self {
        Self { block_bytes: 16 << 10, slice_bytes: 16 << 20, sweep_checkpoints: 8, fan_in: 8 }
    }
}

impl Settings {
    /// For tests and simulation: a few hundred bytes of state reach every path.
    pub const TINY: Self =
        Self { block_bytes: 48, slice_bytes: 2048, sweep_checkpoints: 2, fan_in: 2 };

    /// Below this, a request costs more than its bytes.
    pub(crate) fn small_bytes(&self) -> u64 {
        self.slice_bytes / 64
    }
}
