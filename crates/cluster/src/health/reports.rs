//! The control records that the [quarantine](super::quarantine) is made from, and what an operator sees of it.

use std::collections::{BTreeMap, BTreeSet};

use epochwright_engine::{FunctionId, RequestHash, WorkerIndex};
use serde::{Deserialize, Serialize};

use crate::ViewNumber;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CrashKind {
    /// It ran or slept past the limit.
    Hung,
    /// It took more memory than the limit.
    OverMemoryLimit,
    /// It faulted, aborted or called `exit`.
    Crashed,
    /// The process vanished while the call ran, which may have had any cause.
    Killed,
    /// It held all others up for too long, on a worker that got too little CPU to tell whether it hangs.
    Starved,
}

/// One worker's report of how it ended. Any process may append it, any number of times.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CrashReport {
    pub request: RequestHash,
    pub function: Option<FunctionId>,
    pub crash_kind: CrashKind,
    pub is_isolated_retry: bool,
    /// The worker's name, and the view that it was in.
    pub worker: String,
    pub view: ViewNumber,
    /// See [`Monitor::reached`](epochwright_engine::Monitor::reached).
    pub reach: u32,
    /// See [`Monitor::predicted`](epochwright_engine::Monitor::predicted).
    #[serde(default)]
    pub was_predicted: bool,
    /// See [`Monitor::looks_ahead`](epochwright_engine::Monitor::looks_ahead).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub was_looking_ahead: bool,
}

/// The requests that one worker is about to run. It replaces that worker's previous screened batch,
/// so an empty one closes that. It may be appended any number of times.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScreenedBatch {
    pub view: ViewNumber,
    pub worker: WorkerIndex,
    /// From 1 in each view.
    pub number: u32,
    pub requests: BTreeSet<RequestHash>,
}

/// Each member's newest screened batch.
pub(crate) type ScreenedBatches = BTreeMap<WorkerIndex, ScreenedBatch>;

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
