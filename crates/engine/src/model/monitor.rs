//! What the engine cannot do for itself about application code: time it, and outlive it.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteArray;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Function, FunctionId, Secret, WorkerIndex};

/// A request ID, hashed: small enough for a signal handler to pass on, and wide enough to stand
/// for the ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "ByteArray<16>", into = "ByteArray<16>")]
pub struct RequestHash(pub u128);

impl From<ByteArray<16>> for RequestHash {
    fn from(bytes: ByteArray<16>) -> Self {
        Self(u128::from_le_bytes(bytes.into_array()))
    }
}

impl From<RequestHash> for ByteArray<16> {
    fn from(hash: RequestHash) -> Self {
        Self::new(hash.0.to_le_bytes())
    }
}

impl RequestHash {
    const READ_MARK: u128 = (u32::MAX as u128) << 96;

    pub fn of(secret: &Secret, id: impl AsRef<[u8]>) -> Self {
        Self(secret.identify(id.as_ref()))
    }

    /// Marks it as standing for a read.
    #[must_use]
    pub fn of_read(self) -> Self {
        Self(self.0 | Self::READ_MARK)
    }

    /// It is true of one ID in four billion too.
    pub fn is_of_read(self) -> bool {
        self == self.of_read()
    }

    /// Enough of it to choose a partition or a place in a table, but not to tell IDs apart.
    pub(crate) fn short(self) -> u64 {
        self.0 as u64
    }
}

/// The request whose code is running.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Running {
    pub request: RequestHash,
    /// The one that its client called. An owner that checks a visit does not know it.
    pub function: Option<FunctionId>,
    /// It has been accused, so it runs alone, on validated state.
    pub suspect: bool,
    /// It is a suspect outside a replay, so it can still be set aside.
    pub is_isolated_retry: bool,
}

/// What the control log has decided about a request that hung or killed a worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum QuarantineDecision {
    /// Run it only on validated state, on this worker.
    IsolatedRetry(WorkerIndex),
    /// Abort it without running it.
    SetAside,
}

/// What one worker holds back from a new epoch, so that others commit between bad calls. Workers
/// need not agree on it, since what it leads to is in the epoch's plan.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CoolDown {
    /// Suspects are carried, not tried.
    pub postpones_retries: bool,
    /// Calls of these functions draw lots. `None` stands for every function.
    pub shed_functions: Vec<Option<FunctionId>>,
    /// One in two to the power of this wins. The rest are shed, unless they are suspects.
    pub shed_exponent: u32,
    /// While it stays the same, so does each request's lot, however often that is sent.
    pub seed: u64,
}

impl CoolDown {
    pub(crate) fn sheds(&self, request: RequestHash, function: FunctionId) -> bool {
        self.shed_functions.iter().any(|shed_functions| {
            shed_functions.is_none_or(|shed_functions| shed_functions == function)
        }) && self.is_sampled_out(request)
    }

    pub fn is_sampled_out(&self, request: RequestHash) -> bool {
        xxh3_64_with_seed(&request.0.to_le_bytes(), self.seed).leading_zeros() < self.shed_exponent
    }
}

/// Why the reader of a request keeps it out of a new epoch. The owner of its ID only says so.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    SendAgain,
    Quarantined,
    /// See [`Answer::Overloaded`](crate::Answer::Overloaded).
    Overloaded(u32),
}

/// By shard, and by index among the requests that the shard gives to the epoch.
pub type Refusals = BTreeMap<(u16, usize), Refusal>;

/// Watches application code from outside. `enter` and `leave` are on the hot path.
pub trait Monitor: Send {
    /// A monotonic clock. It steers only decisions that go into the epoch's [`Plan`](crate::Plan).
    fn elapsed(&self) -> Duration {
        Duration::ZERO
    }

    fn enter(&self, _running: Running) {}

    fn leave(&self) {}

    /// A call has its final answer, on the owner of its ID. Both are encoded. The simulator learns
    /// so of calls that no client will hear of, because their IDs expire first.
    fn finished(&self, _id: &[u8], _call: &[u8], _answer: &[u8]) {}

    /// One run in this many is made twice, to catch non-deterministic code. Zero for none.
    fn repeat_one_in(&self) -> u32 {
        0
    }

    /// Two runs of a call to `function` on the same state differed.
    fn diverged(&self, _function: &Function) {}
}

/// Watches nothing.
#[derive(Clone, Copy, Debug)]
pub struct Unmonitored;

impl Monitor for Unmonitored {}
