//! Why a transaction did not finish in the optimistic lanes, as all workers are told.

use serde::{Deserialize, Serialize};

use crate::model::transaction::Order;
use crate::run::Detour;

/// Identifies a chain by part of a hash. A collision only defers more transactions than necessary.
pub(crate) type Chain = [u8; 4];

/// If a transaction fails for several causes, the last in this order applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Cause {
    /// A visit aborts. That is the transaction's outcome, as long as its other visits are valid.
    Aborts,
    /// An earlier transaction of its chain has aborted.
    Behind,
    /// An entity would have answered differently.
    Conflict,
    /// A row or a large value has yet to come, so the call is parked.
    Cold,
    /// A time budget is exhausted.
    Busy,
    /// It waits for a [slow function](crate::run::slow), its own or another's.
    Slow,
    /// The transaction's own visits have exhausted a time budget, or were interrupted.
    TooLong,
    /// A strict function ran after a write that may still fail.
    Exposed,
    /// A time budget is exhausted, and too much work is waiting for it.
    Overloaded,
    /// It would grow a [crowded](super::crowded) worker.
    Crowded,
}

impl From<Detour> for Cause {
    fn from(detour: Detour) -> Self {
        match detour {
            Detour::Computing | Detour::Waits => Self::Slow,
            Detour::Refused => Self::Overloaded,
            Detour::Contended | Detour::OverLimit => Self::TooLong,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Failure {
    pub(crate) order: Order,
    pub(crate) chain: Chain,
    pub(crate) cause: Cause,
}
