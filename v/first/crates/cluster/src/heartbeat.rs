//! What a worker tells the coordinators, ten times a second.

use std::time::Duration;

use epochwright_engine::{Epoch, Malformed};
use serde::{Deserialize, Serialize};

use crate::{Member, ViewNumber};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Activity {
    /// Not a member of the newest view that it knows.
    #[default]
    Spare,
    Loading,
    Replaying,
    Running,
    /// It cannot go on in this view, for example because frames were lost, and needs a new one.
    Stranded,
}

/// What a worker's state machine is doing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Condition {
    /// The newest view that it has read, or 0.
    pub view: ViewNumber,
    pub activity: Activity,
    pub epoch: Epoch,
    /// Any count that rises while loading makes progress.
    pub loaded: u64,
}

/// What one worker has heard of another, by pinging it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Testimony {
    pub incarnation: u64,
    /// Since its last answer, leaving out any time in which the witness itself was paused.
    pub silence: Duration,
    /// Nothing listens at its address, or another process does.
    pub refused: bool,
    /// The mean of the recent ones.
    pub round_trip: Option<Duration>,
}

/// What a worker has measured of itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Vitals {
    pub reaches_log: bool,
    pub reaches_store: bool,
    /// The engine had work, and spent most of that time waiting for a processor.
    pub starved: bool,
    /// CPU time over wall time in its recent sprints: the same short loop on every worker.
    pub sprint_share: Option<f32>,
    /// To the nearest coordinator.
    pub round_trip: Option<Duration>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Heartbeat {
    pub member: Member,
    /// Counts up, so that one that was held up on an old connection can be ignored.
    pub beat: u64,
    pub condition: Condition,
    pub vitals: Vitals,
    /// A member speaks of its neighbours, and a spare of every member.
    pub peers: Vec<Testimony>,
}

impl Heartbeat {
    pub const INTERVAL: Duration = Duration::from_millis(100);

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a vector takes any write")
    }

    pub fn decode(frame: &[u8]) -> Result<Self, Malformed> {
        postcard::from_bytes(frame).map_err(|_| Malformed("heartbeat"))
    }

    pub(crate) fn testimony_on(&self, member: &Member) -> Option<&Testimony> {
        self.peers.iter().find(|peer| peer.incarnation == member.incarnation)
    }
}
