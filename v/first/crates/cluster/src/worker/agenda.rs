//! What workers tell each other in an epoch's first step, beside the engine's own facts.

use std::collections::BTreeSet;

use epochwright_engine::Facts;
use serde::{Deserialize, Serialize};

use crate::exchange::{Frame, Merge};

pub type PeerFrame = Frame<StepFacts>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StepFacts {
    pub(super) engine: Facts,
    /// Empty after the first step, and in a replay.
    pub(super) agenda: Agenda,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Agenda {
    /// The shards that give this epoch input, and their new end offsets.
    pub(super) ends: Vec<(u16, u64)>,
    /// From worker 0: take a checkpoint after this epoch.
    pub(super) checkpoint: bool,
    /// The hashes of the application's versions that the workers run. There should be one.
    pub(super) applications: BTreeSet<u64>,
    /// How many workers have stored their part of the checkpoint in flight.
    pub(super) saved: u16,
    /// Some worker holds too much unsaved state, so the next epoch takes no input.
    pub(super) full: bool,
}

impl Merge for StepFacts {
    fn merge(&mut self, other: &Self) {
        self.engine.merge(&other.engine);
        let (ours, theirs) = (&mut self.agenda, &other.agenda);
        ours.ends.extend(&theirs.ends);
        ours.checkpoint |= theirs.checkpoint;
        ours.applications.extend(&theirs.applications);
        ours.saved += theirs.saved;
        ours.full |= theirs.full;
    }
}
