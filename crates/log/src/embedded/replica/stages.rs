//! Adds up where a replica's time goes.

use std::time::Instant;

use parking_lot::Mutex;

use crate::{Stage, StageTimes};

#[derive(Default)]
pub(super) struct Stages(Mutex<StageTimes>);

impl Stages {
    /// Counts one pass through `stage`, which ends now.
    pub(super) fn record(&self, stage: Stage, began: Instant) {
        let mut times = self.0.lock();
        let (count, total) = times.entry(stage).or_default();
        (*count, *total) = (*count + 1, *total + began.elapsed());
    }

    pub(super) fn times(&self) -> StageTimes {
        self.0.lock().clone()
    }
}
