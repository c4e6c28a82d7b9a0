//! Who the workers are, and what each one owns.

use epochwright_engine::{Placement, WorkerIndex};
use serde::{Deserialize, Serialize};

/// Views count from 1.
pub type ViewNumber = u64;

/// One run of one worker process.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Member {
    pub name: String,
    /// Random, and new at every start, so that a restarted worker needs a new view.
    pub incarnation: u64,
    /// Where peers and gateways reach it, as `host:port`.
    pub address: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    pub number: ViewNumber,
    /// By [`WorkerIndex`]. The first one appends the cuts.
    pub members: Vec<Member>,
    pub placement: Placement,
}

impl View {
    pub fn index_of(&self, member: &Member) -> Option<WorkerIndex> {
        self.members.iter().position(|m| m == member).map(|index| index as WorkerIndex)
    }
}
