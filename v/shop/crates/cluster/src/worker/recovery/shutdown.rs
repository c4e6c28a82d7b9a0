//! Graceful shutdown. A worker that has been told to stop stays until a view releases it. The wait
//! is limited, since there may be no worker to take over. Stopping sooner is just an ordinary
//! failure.

use std::time::Duration;

use crate::Activity;
use crate::tuning::TUNING;

/// How long a worker that should stop waits for a coordinator to plan its release, or to repeat
/// that plan.
const SHUTDOWN_TIMEOUT: Duration = TUNING.views.repeat_interval.saturating_mul(5);
/// The same limit during a recovery. It is longer, because coordinators plan no release then.
const SHUTDOWN_RECOVERY_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) struct Shutdown {
    requested_at: Duration,
    recovered: Duration,
}

impl Shutdown {
    /// Starts the wait. Each intent that would release the worker starts it again.
    pub(crate) fn requested(now: Duration) -> Self {
        Self { requested_at: now, recovered: now }
    }

    /// When to stop.
    pub(crate) fn due(&mut self, now: Duration, activity: Activity) -> Duration {
        match activity {
            Activity::Spare | Activity::OutOfMemory | Activity::NeedsView => return now,
            Activity::Loading | Activity::Replaying => self.recovered = now,
            Activity::Running => {}
        }
        (self.recovered + SHUTDOWN_TIMEOUT).min(self.requested_at + SHUTDOWN_RECOVERY_TIMEOUT)
    }
}
