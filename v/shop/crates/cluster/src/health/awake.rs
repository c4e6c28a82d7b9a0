//! A clock that stops while its owner is paused.

use std::time::Duration;

use crate::tuning::TUNING;

/// A process that wakes from a pause finds that all its peers have been silent. Timing silence with
/// this clock keeps it from blaming them.
#[derive(Debug, Default)]
pub(crate) struct AwakeClock {
    /// How long its owner means to sleep. Any gap between readings well beyond that is a pause.
    pub(crate) sleep: Duration,
    /// The longest pause since its owner last reset this.
    pub(crate) pause: Duration,
    last_read: Option<Duration>,
    awake: Duration,
}

impl AwakeClock {
    pub(crate) fn read(&mut self, now: Duration) -> Duration {
        let gap = now.saturating_sub(self.last_read.unwrap_or(now));
        // Readings from several threads may arrive out of order.
        self.last_read = self.last_read.max(Some(now));
        let counted = gap.min(self.sleep + TUNING.detection.tick);
        self.pause = self.pause.max(gap - counted);
        self.awake += counted;
        self.awake
    }
}
