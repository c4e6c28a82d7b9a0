//! Why a transaction did not finish in the optimistic lanes, as all workers are told.

use serde::{Deserialize, Serialize};

use crate::model::transaction::Order;

/// Part of a hash. Chains that share one only leave out more than they must.
pub(crate) type Chain = [u8; 4];

/// Of several, the last in this order counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Cause {
    /// A visit aborts. That is the transaction's outcome, as long as its other visits stand.
    Aborts,
    /// An earlier transaction of its chain has aborted.
    Behind,
    /// An entity would have said something else.
    Conflict,
    /// A time budget is spent.
    Busy,
    /// The transaction's own visits have spent a time budget.
    TooLong,
    /// A strict function came after an unsettled write.
    Exposed,
    /// A time budget is spent, and too much is waiting for it.
    Overloaded,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Failure {
    pub(crate) order: Order,
    pub(crate) chain: Chain,
    pub(crate) cause: Cause,
}
