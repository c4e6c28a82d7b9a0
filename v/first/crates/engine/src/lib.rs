//! Epochs, steps, commit, state and replies, with no IO.

mod admission;
mod application;
mod aria;
mod changes;
mod engine;
mod key;
mod lockstep;
mod monitor;
mod placement;
mod post;
mod reply;
mod request;
mod row;
mod run;
mod state;
mod step;
#[cfg(feature = "testing")]
pub mod testing;
mod transaction;

pub use application::{
    Abort, Application, FieldId, Function, FunctionId, Invocation, Json, Scope, Stop, Stored,
};
pub use changes::Changes;
pub use engine::Engine;
pub use lockstep::{Input, Lockstep};
pub use monitor::{Monitor, RequestHash, Ruling, Running, Unmonitored};
pub use placement::{PartitionId, Placement, WorkerIndex};
pub use reply::{Answer, Position, Reply};
pub use request::{Batch, BatchWriter, Call, GatewayId, Request};
pub use run::limits;
pub use state::Partition;
pub use step::{Epoch, EpochReport, Facts, Inbox, Opening, Outbox, Plan, Progress, Stamp, Tally};

/// Bytes that are not what their format says they should be.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed {0}")]
pub struct Malformed(pub &'static str);
