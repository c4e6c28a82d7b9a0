//! How quickly workers get new copies of partitions, and when they turn from peers to the store.

use std::time::Duration;

pub(crate) struct Copies {
    /// The most bytes a second at which a worker gets the partitions that a planned view will give it, as their
    /// owner or their standby.
    move_rate: f64,
    /// The same for other standbys. After a failure all workers make some at once, beside their calls.
    standby_rate: f64,
    /// What a machine that takes part in the steps sends or gets in the time of one epoch. Copies so add little to each
    /// epoch, and slow down as the epochs do.
    pub(crate) epoch_bytes: f64,
    /// Longer epochs slow them down no further, since an overloaded cluster must be able to grow.
    pub(crate) longest_epoch: Duration,
    pub(crate) min_rate: f64,
    /// A standby that has waited this long for one epoch's writes is replaced.
    pub(crate) patience: Duration,
    /// For how long a worker lets its own copy catch up with a request, before it declines.
    pub(crate) source_patience: Duration,
    /// The longest wait before peers are asked for the same partition again.
    pub(crate) max_pause: Duration,
    /// An owner makes the image of a partition on its engine's thread, which takes about a millisecond for each
    /// MiB. It declines one above this size.
    pub(crate) max_owned_bytes: usize,
    /// The bytes of such images that it makes in a second.
    pub(crate) owned_rate: f64,
}

impl Copies {
    pub(crate) fn rate(&self, is_planned: bool) -> f64 {
        if is_planned { self.move_rate } else { self.standby_rate }
    }
}

pub(super) const COPIES: Copies = Copies {
    move_rate: 64e6,
    standby_rate: 16e6,
    epoch_bytes: 1e6,
    longest_epoch: Duration::from_millis(100),
    min_rate: 200e3,
    patience: Duration::from_secs(2),
    source_patience: Duration::from_millis(500),
    max_pause: Duration::from_secs(8),
    max_owned_bytes: 4 << 20,
    owned_rate: 32e6,
};
