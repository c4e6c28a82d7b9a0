//! A process's two clocks.

use std::time::Duration;

use super::{TOLERANCE, micros};

#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    /// A monotonic clock, from any origin.
    pub elapsed: Duration,
    /// The wall clock, which may jump. It is only this worker's vote on the cluster's time.
    pub unix_micros: u64,
}

/// Since when a process's two clocks have moved alike, so that nobody can have set its wall clock.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct SteadyRun(Option<Now>);

impl SteadyRun {
    /// Returns the run's length, and begins a new one if the clocks have parted. They may have been off to one side
    /// and then jump to the other, so each side gets half of the tolerance.
    pub(crate) fn measure(&mut self, now: Now) -> Duration {
        let length = |start: &Now| now.elapsed.saturating_sub(start.elapsed);
        let goes_on = |start: &Now| {
            (start.unix_micros + micros(length(start))).abs_diff(now.unix_micros) <= TOLERANCE / 2
        };
        let start = self.0.filter(goes_on).unwrap_or(now);
        length(self.0.insert(start))
    }
}
