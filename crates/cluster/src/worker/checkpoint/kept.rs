//! The old checkpoints that the store keeps, because standbys are being loaded from them.

use std::collections::VecDeque;
use std::time::Duration;

use epochwright_engine::Epoch;

use crate::Checkpoint;

/// The checkpoints up to which the logs were trimmed, oldest first, each with the time at which no load
/// may need it any more. Loads need nothing from the logs.
#[derive(Default)]
pub(crate) struct KeptForLoads(VecDeque<(Checkpoint, Duration)>);

impl KeptForLoads {
    pub(crate) fn add(&mut self, trimmed: Checkpoint, until: Duration) {
        self.0.push_back((trimmed, until));
    }

    /// The newest of them up to which the store may be cleaned, if no load is from before `oldest_load`.
    pub(crate) fn oldest(&mut self, oldest_load: Epoch, now: Duration) -> Checkpoint {
        while self.0.get(1).is_some_and(|(next, _)| next.epoch <= oldest_load || self.0[0].1 <= now)
        {
            self.0.pop_front();
        }
        self.0.front().expect("one has been added").0.clone()
    }
}
