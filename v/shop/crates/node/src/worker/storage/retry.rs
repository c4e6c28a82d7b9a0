//! Retries operations while the store is unavailable.

use std::time::{Duration, Instant};

use epochwright_snapshot::Error;
use tokio::time::sleep;

use crate::tuning::TUNING;

/// A retry policy: the pause between attempts.
#[derive(Clone, Copy)]
pub(super) struct Retry(pub(super) Duration);

impl Retry {
    /// Retries `attempt` until it succeeds or fails permanently.
    pub(super) async fn until_available<T, F>(self, attempt: impl Fn() -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let mut warned_at: Option<Instant> = None;
        loop {
            match attempt().await {
                Err(error) if error.is_transient() => {
                    if warned_at.is_none_or(|at| at.elapsed() > TUNING.store.warning_interval) {
                        tracing::warn!(%error, "waiting for the store");
                        warned_at = Some(Instant::now());
                    }
                }
                answer => return answer,
            }
            sleep(self.0).await;
        }
    }
}
