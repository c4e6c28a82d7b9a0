//! A process's two clocks.

use std::time::Duration;

#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    /// A monotonic clock, from any origin.
    pub elapsed: Duration,
    /// The wall clock, which may jump. It is only this worker's vote on the cluster's time.
    pub unix_micros: u64,
}
