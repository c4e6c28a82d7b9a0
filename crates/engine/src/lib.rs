//! Epochs, steps, commit, state and replies, with no IO.
//!
//! Each worker has one [`Engine`], and all of them run an epoch together, in *steps*: an engine
//! takes an [`Inbox`], and returns an [`Outbox`] with a parcel for every worker. In an epoch
//!
//! 1. each call goes to the owner of its entity, and to the owner of its ID (`dispatch`);
//! 2. the one runs it (`run`), and the other cancels it unless it is new (`admission`);
//! 3. the workers arrive at the outcome of one serial order (`commit`);
//! 4. owners write their entities (`state`), and each outcome goes to its ID (`closing`).
//!
//! Reads run beside the epochs, on the state between two of them (`reads`).
//!
//! Invariants:
//!
//! - Given its input, its [`Stamp`] and its [`Plan`], an epoch has the same outcome and digest on
//!   any number of workers, with any placement and any timing.
//! - Entities are written only when an epoch closes, and can be rolled back to any checkpoint that
//!   has not been released.
//!
//! Left out: delivering parcels, storing anything, and deciding when a reply may leave.

mod admission;
mod application;
mod changes;
mod closing;
mod commit;
mod description;
mod dispatch;
mod engine;
pub mod expiry;
mod integer;
mod key;
pub mod kind;
mod large;
mod lockstep;
mod monitor;
mod placement;
mod plan;
mod post;
mod prefetch;
mod reads;
mod recall;
mod reply;
mod request;
mod reservation;
mod row;
mod run;
mod sample;
mod schema;
mod secret;
mod state;
mod step;
#[cfg(feature = "testing")]
pub mod testing;
mod text;
mod transaction;
#[cfg(test)]
mod transcripts;
mod vet;
mod waiter;
mod writes;

pub use application::{
    Abort, Application, FieldId, Function, FunctionId, Invocation, Json, Scope, Stop, Stored,
};
pub use changes::Changes;
pub use description::{Description, Signature};
pub use engine::Engine;
pub use integer::IntegerField;
pub use large::{Absent, Found};
pub use lockstep::{Input, Lockstep};
pub use monitor::{Caution, Monitor, Refusal, Refusals, RequestHash, Ruling, Running, Unmonitored};
pub use placement::{PartitionId, Placement, WorkerIndex};
pub use plan::Plan;
pub use post::append;
pub use reads::Router;
pub use recall::{Recall, Retention};
pub use reply::{Answer, Position, Reply};
pub use request::{Action, Backlog, Batch, BatchWriter, Call, GatewayId, Request};
pub use reservation::Reservation;
pub use run::limits;
pub use sample::Sample;
pub use schema::{Claim, FieldSchema, Named, SchemaHistory, TypeSchema};
pub use secret::Secret;
pub use state::{ExpiringHash, IdHash, Partition, expiring_hash, id_hash};
pub use step::{Cost, Epoch, EpochReport, Facts, Inbox, Opening, Outbox, Progress, Stamp, Tally};
pub use text::text;
pub use vet::{Unreadable, vet, vet_values};
pub use writes::Writes;

/// Bytes that are not what their format says they should be.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed {0}")]
pub struct Malformed(pub &'static str);
