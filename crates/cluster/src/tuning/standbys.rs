//! How standbys follow their owners, and how fast new ones are made.

use std::time::Duration;

pub(crate) struct Standbys {
    /// Writes gather for this long before they are applied, since a batch has fewer cache misses. It is
    /// also about what a promotion has left to apply.
    pub(crate) sweep_gap: Duration,
    /// The writes that a worker applies at a time while it waits for a step. They take about 0.2 ms.
    pub(crate) slice_bytes: usize,
    /// A worker that has been too busy for its standbys for this long lets its steps wait for them.
    pub(crate) max_delay: Duration,
    /// What it then applies at a time, as a recovery does.
    pub(crate) urgent_slice_bytes: usize,
    /// A standby that is behind the newest checkpoint is loaded again once it has waited this long for
    /// one epoch's writes.
    pub(crate) patience: Duration,
    /// A planned move no longer waits for a feed that has brought nothing for this long. By then its
    /// connection has been replaced twice.
    pub(crate) feed_patience: Duration,
    /// For how long an owner keeps its outputs, for standbys that connect late or have been frozen. The
    /// logs keep about as much.
    pub(crate) feed_time: Duration,
    /// A background load takes this fraction of [`Settings::load_bytes`](super::Settings::load_bytes), and
    /// at least one partition. The writes that arrive meanwhile have to be kept.
    pub(crate) batch_divisor: usize,
    /// The bytes a second at which a worker reads the partitions that a planned view will give it, as their
    /// owner or their standby.
    pub(crate) move_rate: f64,
    /// The same for other standbys. After a failure all workers make some at once, beside their calls.
    pub(crate) rate: f64,
    /// A new standby must leave this fraction of the memory for state free, or it would soon go again.
    pub(crate) headroom_divisor: usize,
    /// Standbys that did not fit wait this many times as long as a load, since they are not urgent and
    /// each attempt may get calls refused for a moment.
    pub(crate) pause_factor: u32,
}

pub(super) const STANDBYS: Standbys = Standbys {
    sweep_gap: Duration::from_millis(20),
    slice_bytes: 32 << 10,
    max_delay: Duration::from_millis(100),
    urgent_slice_bytes: 256 << 10,
    patience: Duration::from_secs(2),
    feed_patience: Duration::from_secs(8),
    feed_time: Duration::from_secs(5),
    batch_divisor: 8,
    move_rate: 64e6,
    rate: 16e6,
    headroom_divisor: 16,
    pause_factor: 6,
};
