//! When checkpoints are taken, and what a worker keeps of the epochs since the last one.

pub(super) mod cadence;
pub(super) mod history;
pub(super) mod holdings;
pub(super) mod spill;
pub(super) mod trail;
