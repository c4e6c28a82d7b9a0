//! When checkpoints are taken, and what a worker keeps of the epochs since the last one.

pub(crate) mod cuts;
pub(crate) mod history;
pub(super) mod keeper;
mod kept;
pub(super) mod schedule;
pub(super) mod store_watch;
