//! How a log and the workers share the last of its disks, so that a checkpoint can always free them.

use serde::{Deserialize, Serialize};

use crate::Stream;

/// As a log's disks fill up, it refuses records in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Rank {
    Events,
    Input,
    /// The cut and the outputs of an epoch that may have run calls or timers. Such an epoch can be rolled
    /// back, so its refusal is [final](crate::LogError::Refused).
    Work,
    /// A checkpoint may need it, so it is never refused.
    Essential,
}

impl Rank {
    pub fn usual(stream: Stream) -> Rank {
        match stream {
            Stream::Control => Rank::Essential,
            Stream::Shard(_) => Rank::Input,
        }
    }
}

/// What is left on a log's disks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Space {
    Enough,
    /// Enough only for the work that has begun.
    Short,
    /// Enough only for the checkpoints that free it.
    Spent,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpaceReport {
    pub space: Space,
    /// The most [work](Rank::Work) that the log would take now.
    pub work_bytes: u64,
}
