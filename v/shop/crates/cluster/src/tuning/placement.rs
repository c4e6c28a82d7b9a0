//! Placing partitions by measured load.

pub(crate) struct Placement {
    /// Load is ignored while every engine is busy for less than this fraction of its time. Balance
    /// would gain less than the pause of a move costs.
    pub(crate) busy: f64,
}

pub(super) const PLACEMENT: Placement = Placement { busy: 0.75 };
