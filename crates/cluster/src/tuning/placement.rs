//! Placing partitions by measured load.

use std::time::Duration;

pub(crate) struct Placement {
    /// The time between samples of the load. Workers measure it over windows of the same length.
    pub(crate) sample_gap: Duration,
    /// The weight of each sample in the moving averages, so that one spike moves nothing.
    pub(crate) smoothing: f64,
    /// Load is ignored while every engine is busy for less than this fraction of its time. Balance
    /// would gain less than the pause of a move costs.
    pub(crate) busy: f64,
    /// A partition's weight for its memory alone, relative to the mean partition's load. It keeps
    /// idle partitions spread out.
    pub(crate) idle_weight: f64,
    /// Partitions move by load only if the busiest worker has more than this multiple of the mean
    /// load.
    pub(crate) too_heavy: f64,
    /// Equal counts return if they would leave the busiest worker at most this multiple of the
    /// mean. The gap to `too_heavy` prevents oscillation.
    pub(crate) tolerable: f64,
    /// A move is worth its pause only if it leaves the busiest worker at most this fraction of its
    /// load.
    pub(crate) worthwhile: f64,
    /// No worker gets more than this multiple of the mean number of partitions, because memory use
    /// follows that number.
    pub(crate) max_count_ratio: f64,
    /// A difference between two workers of less than this fraction of the mean load is not worth a
    /// move.
    pub(crate) slack: f64,
    /// Partitions within this factor of the median weight are interchangeable, so a worker can be
    /// given adjacent ones, which load in fewer requests.
    pub(crate) usual_weight_ratio: f64,
}

pub(super) const PLACEMENT: Placement = Placement {
    sample_gap: Duration::from_secs(1),
    smoothing: 0.3,
    busy: 0.75,
    idle_weight: 0.05,
    too_heavy: 1.2,
    tolerable: 1.1,
    worthwhile: 0.9,
    max_count_ratio: 1.2,
    slack: 0.05,
    usual_weight_ratio: 1.25,
};
