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
pub mod overload;
mod placement;
mod preview;
mod read_batch;
mod strikes;
mod timing;
mod tuning;
mod view;
mod watchlist;
pub mod worker;

pub use bulletin::{Bulletin, ClosedSteps, HotEntity, Recovery};
pub use control::{Checkpoint, ControlLog, ControlRecord, Cut, InputRecord, Legacy};
pub use docket::{Accusation, Docket, Offence, Rulings};
pub use exchange::{Frame, Hop, Parcel, Routes, StepId};
pub use greeting::Greeting;
pub use heartbeat::{Activity, Condition, Heartbeat, Load, ProbeReport, Vitals};
pub use hold::{Hold, version_hash};
pub use intent::Intent;
pub use liveness::{Liveness, ProgressCounter, Tick};
pub use placement::next_view;
pub use preview::{Preview, shard_reader};
pub use read_batch::ReadBatch;
pub use strikes::Attempt;
pub use timing::{EpochTimes, Timing, TimingFrame};
pub use tuning::{Service, TUNING, Tuning};
pub use view::{Member, View, ViewNumber};
