//! What a coordinator asks the control log for, and why.

use std::fmt;

use super::Imbalance;
use crate::ControlRecord;

/// Why a worker is evicted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    Dead,
    /// No process hears from it.
    Silent,
    LostPeer,
    /// It does not reach the leader of every stream, and others do.
    LostLog,
    LostStore,
    ManyLostStore,
    StuckLoading,
    /// It answers pings much later than the others, or gets much less CPU.
    Slow,
    /// Cuts have stopped, and only its peers hear from it.
    Unheard,
    /// Its engine neither takes events nor uses a CPU.
    BlockedEngine,
    /// Its engine computes outside the application's functions, and takes no events.
    EndlessStep,
    /// Frames between it and a peer do not arrive, although pings may.
    StuckLink,
    /// Its reads or appends do not finish, although the log works.
    StuckOnLog,
    /// Its recovery gets nothing from the store, although the store works.
    StuckOnStore,
    /// It cannot use the store, and a recovery waits for it or for another such member.
    RecoveryWithoutStore,
    /// A checkpoint waits for its part, although the store works.
    StuckSaving,
    /// Its partitions do not fit in its memory, and all other members have much more.
    TooSmall,
    /// No gateway can connect to any member, and nor can a spare.
    Unreachable,
}

impl Fault {
    pub(super) fn lets_epochs_run(self) -> bool {
        matches!(self, Self::LostStore | Self::ManyLostStore | Self::Slow | Self::StuckSaving)
    }

    /// Whether it is a stall during which nothing commits, and whose timing begins anew in each view.
    pub(super) fn stops_commits(self) -> bool {
        (Self::BlockedEngine..=Self::RecoveryWithoutStore).contains(&self)
    }

    pub(super) fn may_be_long_work(self) -> bool {
        matches!(self, Self::EndlessStep | Self::StuckOnStore)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reason {
    Bootstrap,
    Eviction(Vec<(String, Fault)>),
    /// The current view again, which changes nothing. It shows whether the log takes appends.
    LogTest,
    Renewal,
    OutOfMemory,
    Upgrade,
    FailedUpgrade,
    Resize,
    Imbalance(Imbalance),
}

impl fmt::Display for Reason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Bootstrap => f.write_str("no member of an earlier view is left"),
            Self::Eviction(faults) => {
                f.write_str("evicting")?;
                faults.iter().try_for_each(|(name, fault)| write!(f, " {name} ({fault:?})"))
            }
            Self::LogTest => f.write_str("a member waits for the log"),
            Self::Renewal => f.write_str("a member cannot continue in this view"),
            Self::OutOfMemory => f.write_str("a member has too little memory for its partitions"),
            Self::Upgrade => f.write_str("another version of the application is taking over"),
            Self::FailedUpgrade => {
                f.write_str("going back, since the new version's workers failed")
            }
            Self::Resize => f.write_str("workers are joining or leaving"),
            Self::Imbalance(Imbalance::Load) => f.write_str("the load is uneven"),
            Self::Imbalance(Imbalance::Counts) => {
                f.write_str("equal partition counts would balance the load again")
            }
        }
    }
}

/// A view or an intent to append to the control log. Whether the append succeeds need not be reported.
#[derive(Debug)]
pub struct Proposal {
    pub record: ControlRecord,
    pub reason: Reason,
}

impl fmt::Display for Proposal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.record {
            _ if self.reason == Reason::LogTest => f.write_str("a test of the log")?,
            ControlRecord::Intent(it) if it.ready => write!(f, "to enter view {}", it.view.number)?,
            ControlRecord::Intent(it) => write!(f, "to prepare view {}", it.view.number)?,
            ControlRecord::View(view) => write!(f, "view {}", view.number)?,
            _ => {}
        }
        write!(f, ": {}", self.reason)
    }
}
