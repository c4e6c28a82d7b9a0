//! Views, placement, failure detection and recovery, with no IO.

mod awake;
mod bulletin;
mod control;
pub mod coordinator;
mod docket;
mod exchange;
mod greeting;
mod heartbeat;
mod hold;
mod intent;
mod liveness;
mod placement;
mod view;
mod watchlist;
pub mod worker;

pub use bulletin::{Bulletin, HotEntity, Recovery};
pub use control::{Checkpoint, ControlLog, ControlRecord, Cut, Legacy};
pub use docket::{Accusation, Docket, Offence, Rulings};
pub use exchange::{Frame, Hop, Parcel, Routes, StepId};
pub use greeting::Greeting;
pub use heartbeat::{Activity, Condition, Heartbeat, Load, Testimony, Vitals};
pub use hold::{Hold, version_hash};
pub use intent::Intent;
pub use liveness::{Effort, Liveness, Service};
pub use placement::next_view;
pub use view::{Member, View, ViewNumber};
