//! Asks the log whether a view is over, or which checkpoint is the newest, for a task that has found objects missing.
//!
//! A worker that wakes from a pause may hear from the store before it hears from the log. By then a later view may
//! have deleted those objects, and rightly so.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};

use epochwright_cluster::{Condition, TUNING, ViewNumber};
use epochwright_engine::Epoch;
use epochwright_log::{Log, Stream};
use tokio::time::{sleep, timeout};

pub(super) struct ViewCheck {
    log: Arc<dyn Log>,
    /// The newest home view and checkpoint that the worker has read, and how far it has read the control log.
    /// A handover ends nothing that uses the store.
    view: AtomicU64,
    checkpoint: AtomicU64,
    read: AtomicU64,
}

impl ViewCheck {
    pub(super) fn new(log: Arc<dyn Log>) -> Arc<Self> {
        Arc::new(Self { log, view: 0.into(), checkpoint: 0.into(), read: 0.into() })
    }

    pub(super) fn note(&self, condition: &Condition, home: ViewNumber, checkpoint: Epoch) {
        if let Some(read) = condition.read {
            self.view.store(home, Release);
            self.checkpoint.store(checkpoint, Release);
            self.read.store(read, Release);
        }
    }

    /// It is false if the log does not answer in time, since a real loss must be reported.
    pub(super) async fn is_over(&self, view: ViewNumber) -> bool {
        self.catch_up().await;
        self.view.load(Acquire) > view
    }

    /// No checkpoint after this one had been announced before the call. `None` if the log does not answer in time.
    pub(super) async fn newest_checkpoint(&self) -> Option<Epoch> {
        self.catch_up().await.then(|| self.checkpoint.load(Acquire))
    }

    /// Returns whether the worker has read, in time, all that the control log had.
    pub(super) async fn catch_up(&self) -> bool {
        let catching_up = async {
            let end = loop {
                match self.log.bounds(Stream::Control).await {
                    Ok(bounds) => break bounds.end,
                    Err(_) => sleep(TUNING.detection.pulse).await,
                }
            };
            while self.read.load(Acquire) < end {
                sleep(TUNING.detection.pulse / 10).await;
            }
        };
        timeout(crate::tuning::TUNING.store.view_check_wait, catching_up).await.is_ok()
    }
}
