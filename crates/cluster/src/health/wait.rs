//! What a worker is waiting for. In a stall, coordinators follow these reports to its cause.

use epochwright_engine::{Epoch, WorkerIndex};
use serde::{Deserialize, Serialize};

use crate::{Hop, StepId};

/// One hop of one step. Later ones compare higher.
pub type Position = (StepId, Hop);

/// A worker that is making progress does not report the same wait for long.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wait {
    /// It is working, or has nothing to do.
    #[default]
    Nothing,
    /// Frames of this hop. `from` has the first and the last of the peers whose frames are missing.
    Frames { at: Position, from: [WorkerIndex; 2] },
    /// It lacks a member's report for its machine's part of this epoch's cut.
    Report { epoch: Epoch, from: WorkerIndex },
    /// The log's leader has not taken its machine's part of this epoch's cut.
    Append(Epoch),
    /// The log has taken only so many pieces of this worker's output of this epoch.
    Output { epoch: Epoch, appended: usize },
    /// A record that it knows to be in this shard.
    Input { shard: u16, offset: u64 },
    /// A recovery needs something from the store.
    Store,
    /// Cuts, a new view or memory. That is no fault of this worker.
    Cluster,
    /// The attachment of the cut at this offset.
    Attachment(u64),
    /// It has appended the screened batch with this number, and has not read it back. Cuts go on without its calls.
    Screening(u32),
}

/// A worker's part of the checkpoint in flight.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointPart {
    pub epoch: Epoch,
    /// Its approximate size.
    pub bytes: u64,
    pub is_saved: bool,
}

/// What the engine's thread has been doing in the last second. The best sign of life comes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum EngineState {
    /// It takes events, so its [`Condition`](crate::Condition) is up to date.
    #[default]
    Responsive,
    /// It is in a long step that runs the application's functions. Those have their own limits.
    Calling,
    /// It is using a CPU outside the application's functions.
    Computing,
    Blocked,
}

/// The result of a recent attempt to write an object to the store and to read it back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum StoreTest {
    #[default]
    NotNeeded,
    /// The store has not answered in time, or not yet.
    Open,
    Failed,
    Passed,
}
