//! What a worker tells its engine about requests that hang or kill workers.

use crate::RequestHash;
use crate::{FunctionId, WorkerIndex};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// What the control log has decided about a request that hung or killed a worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum QuarantineDecision {
    /// Run it only on validated state, on this worker.
    IsolatedRetry(WorkerIndex),
    /// Abort it without running it.
    SetAside,
}

/// The calls that one worker keeps out of a new epoch, so that others commit between bad calls.
/// Workers need not agree on it, since its effects are recorded in the epoch's plan.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CoolDown {
    /// These suspects are shed, since workers keep being killed while they run.
    pub held: BTreeSet<RequestHash>,
    /// For long suspects, the [reach](crate::Monitor::reached) at which each stopped its worker. Up to
    /// there it may run on guesses, only to find the entities for its isolated retry.
    pub safe_reach: BTreeMap<RequestHash, u32>,
    /// These functions' transactions get no predicted rows and no guesses, since one has stopped a worker on those.
    /// A function that ends on every real state may loop on a predicted one, and so would its next call.
    pub unpredicted: BTreeSet<FunctionId>,
    /// Suspects are deferred, and get no isolated retry yet.
    pub postpones_retries: bool,
    /// The log has no room for what calls and timers would write, so even the deferred ones are shed.
    pub sheds_writers: bool,
    /// The functions whose calls the circuit breaker sheds. `None` stands for every function.
    pub shed_functions: Vec<Option<FunctionId>>,
    /// One such call in two to the power of this runs. The rest are shed, unless they are suspects.
    pub shed_exponent: u32,
    /// With the same seed a request always gets the same decision, however often it is sent.
    pub seed: u64,
    /// Set while input is suspected of killing workers outside application code.
    pub timers: Option<TimerScreen>,
}

/// Timers pass through no reader, so the worker that is about to run one screens it. One that is in
/// neither set is deferred, and named in [`TimerStats::unscreened`](crate::TimerStats::unscreened).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TimerScreen {
    pub admitted: BTreeSet<RequestHash>,
    /// These are shed, and so stay due.
    pub refused: BTreeSet<RequestHash>,
}

impl CoolDown {
    pub(crate) fn sheds(&self, request: RequestHash, function: FunctionId) -> bool {
        self.shed_functions.iter().any(|shed| shed.is_none_or(|shed| shed == function))
            && self.is_sampled_out(request)
    }

    pub fn is_sampled_out(&self, request: RequestHash) -> bool {
        xxh3_64_with_seed(&request.0.to_le_bytes(), self.seed).leading_zeros() < self.shed_exponent
    }
}

/// Why a reader keeps a request out of a new epoch. The owner of its ID only sends the answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    SendAgain,
    Quarantined,
    /// See [`Answer::Overloaded`](crate::Answer::Overloaded).
    Overloaded(u32),
}

/// By shard, and by index among the requests that the shard gives to the epoch.
pub type Refusals = BTreeMap<(u16, usize), Refusal>;
