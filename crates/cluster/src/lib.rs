//! Views, placement, failure detection and recovery, with no IO.

mod control;
mod greeting;
mod heartbeat;
mod view;

pub use control::{Checkpoint, ControlLog, ControlRecord, Cut};
pub use greeting::Greeting;
pub use heartbeat::{Activity, Heartbeat};
pub use view::{Member, View, ViewNumber};
