//! Views, placement, failure detection and recovery, with no IO.

mod awake;
mod control;
pub mod coordinator;
mod exchange;
mod greeting;
mod heartbeat;
mod liveness;
mod placement;
mod view;
pub mod worker;

pub use control::{Checkpoint, ControlLog, ControlRecord, Cut};
pub use exchange::{Frame, Hop, Parcel, Routes, StepId};
pub use greeting::Greeting;
pub use heartbeat::{Activity, Condition, Heartbeat, Testimony, Vitals};
pub use liveness::{Effort, Liveness, Service};
pub use placement::next_view;
pub use view::{Member, View, ViewNumber};
