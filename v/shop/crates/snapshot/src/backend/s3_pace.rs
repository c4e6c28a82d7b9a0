//! Spaces the requests to a gateway that answers `SlowDown`, whatever their callers' own retries.
//!
//! A refusal doubles the gap with which its request was sent, so a burst that is refused counts once.
//! Each request halves the gap as it leaves. So the gap lasts only while refusals keep coming.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::tuning::BACKEND;

#[derive(Debug)]
pub(super) struct Pace {
    gap: Mutex<Duration>,
    /// Requests queue for this lock, so one that is cancelled takes no turn.
    last_sent: tokio::sync::Mutex<Instant>,
}

impl Pace {
    pub(super) fn new() -> Self {
        Self { gap: Mutex::default(), last_sent: Instant::now().into() }
    }

    /// Waits until a request may leave, and returns the gap that it kept.
    pub(super) async fn turn(&self) -> Duration {
        let mut last_sent = self.last_sent.lock().await;
        loop {
            let due = {
                let mut gap = self.gap.lock();
                if *last_sent + *gap <= Instant::now() {
                    *last_sent = Instant::now();
                    let half = Some(*gap / 2).filter(|half| *half >= BACKEND.least_gap);
                    return std::mem::replace(&mut *gap, half.unwrap_or_default());
                }
                *last_sent + *gap
            };
            sleep_until(due).await;
        }
    }

    pub(super) fn refused(&self, kept: Duration) {
        let mut gap = self.gap.lock();
        *gap = (kept * 2).max(*gap).clamp(BACKEND.least_gap, BACKEND.longest_gap);
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    /// How many requests 50 callers send in that time, without a pause of their own.
    async fn requests(pace: &Pace, seconds: u64, is_refused: bool) -> u32 {
        let sent = Mutex::new(0);
        let caller = |_| async {
            loop {
                let kept = pace.turn().await;
                *sent.lock() += 1;
                sleep(Duration::from_millis(20)).await;
                if is_refused {
                    pace.refused(kept);
                }
            }
        };
        _ = tokio::time::timeout(Duration::from_secs(seconds), join_all((0..50).map(caller))).await;
        sent.into_inner()
    }

    #[tokio::test(start_paused = true)]
    async fn refusals_slow_all_callers_down_until_they_end() {
        let pace = Pace::new();
        assert!(requests(&pace, 1, false).await >= 2500);
        // Two bursts leave before the gap outlasts an answer.
        assert!(requests(&pace, 5, true).await < 2 * 50 + 15);
        assert!((9..=11).contains(&requests(&pace, 20, true).await));
        requests(&pace, 4, false).await;
        assert!(requests(&pace, 1, false).await >= 2500);
    }
}
