//! Which past states the reads still need, as all workers are told.

use serde::{Deserialize, Serialize};

use crate::Epoch;

/// The oldest and the newest epoch to which any read is pinned.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pins(pub(crate) Option<(Epoch, Epoch)>);

impl Pins {
    pub(crate) fn of(epoch: Option<Epoch>) -> Self {
        Self(epoch.zip(epoch))
    }

    pub(crate) fn merge(&mut self, other: Self) {
        self.0 = self.0.into_iter().chain(other.0).reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)));
    }
}
