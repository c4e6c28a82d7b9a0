//! Epochs, steps, commit, state and replies, with no IO.

mod application;
mod changes;
mod engine;
mod monitor;
mod placement;
mod reply;
mod request;
mod step;

pub use application::{
    Abort, Application, FieldId, Function, FunctionId, Invocation, Json, Scope, Stop, Stored,
};
pub use changes::Changes;
pub use engine::{Engine, Partition};
pub use monitor::{Monitor, RequestHash, Ruling, Running, Unmonitored};
pub use placement::{PartitionId, Placement, WorkerIndex};
pub use reply::{Answer, Position, Reply};
pub use request::{Batch, BatchWriter, Call, GatewayId, Request};
pub use step::{Epoch, EpochReport, Facts, Inbox, Opening, Outbox, Plan, Progress, Stamp, Tally};

/// Bytes that are not what their format says they should be.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed {0}")]
pub struct Malformed(pub &'static str);
