//! A worker that has been told to stop stays until a view has released it, but not for ever: there
//! may be nobody to take over. To stop sooner is only a failure like any other.

use std::time::Duration;

use crate::Activity;

/// For a coordinator to plan its release, or to repeat the plan.
const PATIENCE: Duration = Duration::from_secs(5);
/// No such plan is made during a recovery.
const PATIENCE_IN_RECOVERY: Duration = Duration::from_secs(30);

pub(crate) struct Departure {
    hoped: Duration,
    recovered: Duration,
}

impl Departure {
    /// Also for each intent that would release it.
    pub(crate) fn hoping(now: Duration) -> Self {
        Self { hoped: now, recovered: now }
    }

    /// When to stop.
    pub(crate) fn due(&mut self, now: Duration, activity: Activity) -> Duration {
        match activity {
            Activity::Spare | Activity::Cramped | Activity::Stranded => return now,
            Activity::Loading | Activity::Replaying => self.recovered = now,
            Activity::Running => {}
        }
        (self.recovered + PATIENCE).min(self.hoped + PATIENCE_IN_RECOVERY)
    }
}
