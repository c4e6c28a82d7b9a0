//! Adds up where a replica's time goes.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::{Stage, StageTimes};

#[derive(Default)]
pub(super) struct Stages {
    times: Mutex<StageTimes>,
    recent_input_micros: AtomicU64,
}

impl Stages {
    /// Counts one pass through `stage`, which ends now.
    pub(super) fn record(&self, stage: Stage, began: Instant) {
        let (mut times, time) = (self.times.lock(), began.elapsed());
        let (count, total) = times.entry(stage).or_default();
        (*count, *total) = (*count + 1, *total + time);
        if stage == Stage::InputCommit {
            let recent = (self.recent_input_commit() * 63 + time) / 64;
            self.recent_input_micros.store(recent.as_micros() as u64, Relaxed);
        }
    }

    pub(super) fn recent_input_commit(&self) -> Duration {
        Duration::from_micros(self.recent_input_micros.load(Relaxed))
    }

    pub(super) fn times(&self) -> StageTimes {
        self.times.lock().clone()
    }
}
