//! What an operator can see of slow and harmful requests, and how one is cancelled.

use epochwright_engine::{FunctionId, RequestHash};
use serde::{Deserialize, Serialize};

/// A worker's note that a request is taking long. It decides nothing, so it may be lost or repeated.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlowCall {
    pub request: RequestHash,
    pub function: FunctionId,
    pub key: String,
}

/// An operator's order to set a request aside. A request that already has a final reply keeps it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cancellation {
    pub request: RequestHash,
}

/// How far a request has got on its way to being set aside.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum SuspectState {
    /// It has ended a worker, and is to run alone.
    Isolated,
    /// Workers keep failing while it runs, so it gets `retry` for a while.
    Quarantined,
    /// It has taken long. It may have finished since.
    Slow,
    SetAside,
}

/// One line of the operator's list.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ListedSuspect {
    pub request: RequestHash,
    pub state: SuspectState,
    pub function: Option<FunctionId>,
    pub key: Option<String>,
}
