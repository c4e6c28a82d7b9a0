//! Views, placement, failure detection and recovery, with no IO.
//!
//! Two state machines meet in the [`ControlLog`], whose rules say which records count. A [`worker`]
//! runs epochs with the other members of the newest [`View`], and appends their cuts if it is the
//! first. A [`coordinator`] reads the workers' heartbeats, and appends the next view.
//!
//! Invariant: nothing of an epoch is shown or stored before its cut counts, and a cut counts only in
//! the newest view. So a wrong guess about who has failed costs time, and never an answer.
//!
//! Left out: sockets, clocks and threads, which `node` supplies and the simulator makes up.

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
mod rumour;
pub mod trial;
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
pub use rumour::Rumour;
pub use view::{Member, View, ViewNumber};
