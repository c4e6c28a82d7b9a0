//! The state of the embedded log's replicas, for operators.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// One replica, as a client of the log sees it. The numbers are 0 if it is unreachable.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub address: String,
    pub state: ReplicaState,
    /// It grows with each election.
    pub term: u64,
    /// How many appends, trims and other commands it has received since the log was founded.
    pub entries: u64,
    /// How much waits for its disk.
    pub unsynced_bytes: u64,
    #[serde(skip)]
    pub stages: StageTimes,
    /// The recent mean of its round trips to the next replica.
    #[serde(skip)]
    pub round_trip: Option<Duration>,
}

/// How often a replica has passed through each stage since it started, and for how long in all.
pub type StageTimes = BTreeMap<Stage, (u64, Duration)>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    /// On the leader, from having all of a control record until it is committed.
    ControlCommit,
    /// The same for input and events.
    InputCommit,
    /// Entries wait for the write that is under way.
    DiskWait,
    /// One write and its sync.
    Disk,
    /// On a follower, from a message that names outputs until it has put in the workers' copies of those.
    CopyWait,
    /// The same if that fails, so that the leader sends the outputs itself.
    CopyMiss,
}

impl Stage {
    pub fn name(self) -> &'static str {
        match self {
            Stage::ControlCommit => "control_commit",
            Stage::InputCommit => "input_commit",
            Stage::DiskWait => "disk_wait",
            Stage::Disk => "disk",
            Stage::CopyWait => "copy_wait",
            Stage::CopyMiss => "copy_miss",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaState {
    Leader,
    Follower,
    /// It lacks records that the others have.
    CatchingUp,
    /// It takes no part until it has compared itself with both others.
    Waiting,
    /// Its disk refuses writes, or is damaged.
    DiskFailing,
    Unreachable,
}

impl ReplicaState {
    pub fn is_healthy(self) -> bool {
        matches!(self, ReplicaState::Leader | ReplicaState::Follower)
    }
}
