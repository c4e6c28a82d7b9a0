//! Views, placement, failure detection and recovery, with no IO.
//!
//! Two state machines communicate through the [`ControlLog`], whose rules say which records are
//! accepted. A [`worker`] runs epochs with the other members of the newest [`View`], and appends
//! their cuts if it is the first member. A [`coordinator`] reads the workers' heartbeats, and
//! appends the next view.
//!
//! Invariant: no result of an epoch is shown to a client or stored before its cut is accepted, and only cuts of
//! the newest view are accepted. So a wrong guess about who has failed costs time, but never a
//! wrong answer.
//!
//! Left out: sockets, clocks and threads, which `node` supplies and the simulator imitates.

mod control;
pub mod coordinator;
mod exchange;
pub mod flip;
mod health;
mod held_replies;
mod messages;
pub mod overload;
mod readers;
pub mod shared_reads;
pub mod time;
mod tuning;
pub mod worker;

pub use control::ControlLog;
pub use control::attempts::EpochAttempt;
pub use control::drain::Drain;
pub use control::encoding::UnreadableRecord;
pub use control::events::EventProgress;
pub use control::handover::Handover;
pub use control::intent::Intent;
pub use control::lease::{Lease, Purpose};
pub use control::output::{Output, Seal};
pub use control::placement::next_view;
pub use control::record::{Checkpoint, CheckpointMetadata, ControlRecord, Cut, InputRecord, Pace};
pub use control::restore::RestorePoint;
pub use control::topics::{Loss, TopicChange, TopicLedger, TopicRecord, falls_short};
pub use control::upgrade::{Upgrade, UpgradeRefusal};
pub use control::view::{Member, View, ViewNumber};
pub use epochwright_engine::version_hash;
pub use exchange::{Frame, Hop, MessageBatch, Routes, StepId};
pub use health::heartbeat::{
    Activity, Condition, Heartbeat, HeartbeatAnswer, Load, PartitionSet, ProbeReport, SelfCheck,
};
pub use health::liveness::{Liveness, ProgressCounter, Tick};
pub use health::quarantine::{Quarantine, QuarantineDecisions};
pub use health::reports::{
    Cancellation, CrashKind, CrashReport, ListedSuspect, ScreenedBatch, SlowCall, SuspectState,
};
pub use health::wait::{CheckpointPart, EngineState, Position, StoreTest, Wait};
pub use held_replies::HeldReplies;
pub use messages::feed::{FedOutput, FedParts, Feed, IndexedOutput, Subscription};
pub use messages::handshake::Handshake;
pub use messages::preview::Preview;
pub use messages::read_batch::ReadBatch;
pub use messages::timing::{EpochTimes, FunctionSpan, TakenRecord, Timing, TimingFrame};
pub use messages::trace::{Stretch, Trace, TraceRecord, Work};
pub use messages::worker_frame::WorkerFrame;
pub use messages::worker_stats::{HotEntity, Recovery, StragglerSteps, WorkerStats};
pub use readers::{Readers, first_call, shard_reader};
pub use tuning::{Service, TUNING, Tuning};
