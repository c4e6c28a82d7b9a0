//! What a coordinator asks the control log for, and why.

use std::fmt;
use std::time::Duration;

use super::{Fault, Imbalance};
use crate::ControlRecord;
use crate::tuning::TUNING;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reason {
    Bootstrap,
    Eviction(Vec<(String, Fault)>),
    /// The current view again, which changes nothing. It shows whether the log takes appends.
    LogTest,
    Renewal,
    /// Evicted workers return early, since they hold what the store does not deliver.
    Recall,
    OutOfMemory,
    Upgrade,
    FailedUpgrade,
    Resize,
    Imbalance(Imbalance),
    /// These owners are late, and others have copies of their partitions.
    Lateness(Vec<String>),
    /// Some members are no longer late, and others still are.
    Recovery,
    /// The owners have too much to do.
    Load,
    /// Fewer would do, and their steps are quicker.
    Ebb,
    /// Every member should own what it stores, for this reason.
    Home(&'static str),
}

impl Reason {
    /// Whether its view is prepared by an intent.
    pub(super) fn is_planned(&self) -> bool {
        matches!(self, Self::Upgrade | Self::Resize | Self::Imbalance(_))
    }

    pub(super) fn evicts_only_the_living(&self) -> bool {
        matches!(self, Self::Eviction(faults) if faults.iter().all(|it| it.1 != Fault::Dead))
    }
}

impl fmt::Display for Reason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Bootstrap => f.write_str("no member of an earlier view is left"),
            Self::Eviction(faults) => {
                f.write_str("evicting")?;
                faults.iter().try_for_each(|(name, fault)| write!(f, " {name} ({fault})"))
            }
            Self::LogTest => f.write_str("a member waits for the log"),
            Self::Renewal => f.write_str("a member cannot continue in this view"),
            Self::Recall => f.write_str("taking back workers whose partitions cannot be loaded"),
            Self::OutOfMemory => f.write_str("a member has too little memory for its partitions"),
            Self::Upgrade => f.write_str("another version of the application is taking over"),
            Self::FailedUpgrade => {
                f.write_str("going back, since the new version's workers failed")
            }
            Self::Resize => f.write_str("workers are joining or leaving"),
            Self::Lateness(names) => {
                let (named, more) = names.split_at(names.len().min(3));
                write!(f, "steps waited for {}", named.join(", "))?;
                if more.is_empty() { Ok(()) } else { write!(f, " and {} more", more.len()) }
            }
            Self::Recovery => f.write_str("some workers have recovered, and others are still slow"),
            Self::Load => f.write_str("the load needs more owners"),
            Self::Ebb => f.write_str("fewer owners can carry the load"),
            Self::Home(why) => write!(f, "every member owns its share again, since {why}"),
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
    /// For an eviction, a line on each symptom of each worker that goes.
    pub evidence: Vec<String>,
}

impl Proposal {
    /// Whether to repeat an append that has failed after this time. An eviction or a handover goes to the log's old
    /// leader if that was lost with the workers, and should not wait for the next proposal.
    pub fn is_worth_repeating(&self, age: Duration) -> bool {
        matches!(self.reason, Reason::Eviction(_) | Reason::Lateness(_))
            && age < TUNING.views.proposal_timeout
    }
}

impl fmt::Display for Proposal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.record {
            _ if self.reason == Reason::LogTest => f.write_str("a test of the log")?,
            ControlRecord::Intent(it) if it.ready => write!(f, "to enter view {}", it.view.number)?,
            ControlRecord::Intent(it) => write!(f, "to prepare view {}", it.view.number)?,
            ControlRecord::View(view) => write!(f, "view {}", view.number)?,
            ControlRecord::Handover(it) => write!(f, "a handover to view {}", it.number)?,
            _ => {}
        }
        write!(f, ": {}", self.reason)
    }
}
