//! Logs the cause of whatever keeps failing.
//!
//! Nodes try again many times a second, and a single failure is normal while another node starts. So only an
//! outage that has lasted is logged, and then again at long intervals.

use std::collections::BTreeMap;
use std::fmt::Display;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::tuning::TUNING;

static OUTAGES: Mutex<Outages> = Mutex::new(Outages(BTreeMap::new()));

/// One try to reach something outside the process. If it is dropped, it has failed for lack of an answer.
pub struct Attempt(Option<String>);

impl Attempt {
    /// `aim` completes "cannot ...". All attempts with one aim belong to one outage.
    pub fn to(aim: String) -> Self {
        Self(Some(aim))
    }

    pub fn end<T, E: Display>(mut self, outcome: Result<T, E>) -> Result<T, E> {
        self.report(outcome.as_ref().err().map(|error| error as _));
        outcome
    }

    fn report(&mut self, failure: Option<&dyn Display>) {
        let Some(aim) = self.0.take() else { return };
        match failure {
            Some(cause) if OUTAGES.lock().goes_on(&aim) => {
                tracing::warn!("cannot {aim}: {cause:#}");
            }
            None if OUTAGES.lock().ends(&aim) => tracing::info!("can {aim} again"),
            _ => {}
        }
    }
}

impl Drop for Attempt {
    fn drop(&mut self) {
        self.report(Some(&"no answer in time"));
    }
}

struct Outages(BTreeMap<String, Outage>);

struct Outage {
    last_failure: Instant,
    next_warning: Instant,
    is_logged: bool,
}

impl Outages {
    /// Returns whether to log this failure.
    fn goes_on(&mut self, aim: &str) -> bool {
        let now = Instant::now();
        self.0.retain(|_, it| now - it.last_failure < TUNING.outage_reminder);
        let outage = self.0.entry(aim.into()).or_insert(Outage {
            last_failure: now,
            next_warning: now + TUNING.warning_interval,
            is_logged: false,
        });
        outage.last_failure = now;
        let is_due = now >= outage.next_warning;
        if is_due {
            (outage.next_warning, outage.is_logged) = (now + TUNING.outage_reminder, true);
        }
        is_due
    }

    /// Returns whether an outage had been logged.
    fn ends(&mut self, aim: &str) -> bool {
        self.0.remove(aim).is_some_and(|it| it.is_logged)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_failure_that_lasts_is_logged() {
        let (mut outages, mut logged) = (Outages(BTreeMap::new()), Vec::new());
        for second in 0..200 {
            for (aim, fails) in [("dead", true), ("flaky", second % 5 > 0)] {
                if if fails { outages.goes_on(aim) } else { outages.ends(aim) } {
                    logged.push((aim, second));
                }
            }
            assert!(second % 100 > 0 || !outages.goes_on("rare"));
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        assert_eq!(logged, [10, 70, 130, 190].map(|second| ("dead", second)));
        assert!(outages.ends("dead"));
    }
}
