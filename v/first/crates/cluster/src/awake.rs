//! A clock that stops while its owner is paused.

use std::time::Duration;

/// Whoever wakes from a freeze finds that everyone has been silent. Timing silence by this clock
/// keeps them from blaming the others. It must be read more often than [`Self::LONGEST_GAP`].
#[derive(Debug, Default)]
pub(crate) struct AwakeClock {
    last_read: Option<Duration>,
    awake: Duration,
}

impl AwakeClock {
    const LONGEST_GAP: Duration = Duration::from_millis(200);

    pub(crate) fn read(&mut self, now: Duration) -> Duration {
        let gap = now.saturating_sub(self.last_read.replace(now).unwrap_or(now));
        self.awake += gap.min(Self::LONGEST_GAP);
        self.awake
    }
}
