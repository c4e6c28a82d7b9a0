//! What a worker tells the coordinators, ten times a second.

use epochwright_engine::{Epoch, WorkerIndex};
use serde::{Deserialize, Serialize};

use crate::{Member, ViewNumber};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Activity {
    /// Not a member of the newest view that it knows.
    Spare,
    Loading,
    Replaying,
    Running,
    /// It cannot go on in this view, for example because frames were lost, and needs a new one.
    Stranded,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    pub member: Member,
    /// The newest view that it has read, or 0.
    pub view: ViewNumber,
    pub activity: Activity,
    pub epoch: Epoch,
    /// The peers in that view that it should be hearing from, and is not.
    pub silent_peers: Vec<WorkerIndex>,
}
