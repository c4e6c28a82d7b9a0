//! The hooks through which a worker times application code and survives its crashes, which the
//! engine cannot do itself.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteArray;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Function, FunctionId, Placement, Secret, TimerRun, WorkerIndex};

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

    /// Whether it stands for a read. This is also true of one request ID in four billion.
    pub fn is_of_read(self) -> bool {
        self == self.of_read()
    }

    /// Changes it so that it has the same owner as the entity with this hash, in any placement.
    #[must_use]
    pub(crate) fn in_partition_of(self, entity: u64) -> Self {
        let bits = u128::from(Placement::PARTITION_BITS);
        Self(self.0 & !bits | u128::from(entity) & bits)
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
    /// The request is in quarantine, so it runs alone, on validated state.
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

/// The calls that one worker keeps out of a new epoch, so that others commit between bad calls.
/// Workers need not agree on it, since its effects are recorded in the epoch's plan.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CoolDown {
    /// Suspects are deferred, and get no isolated retry yet.
    pub postpones_retries: bool,
    /// The functions whose calls the circuit breaker sheds. `None` stands for every function.
    pub shed_functions: Vec<Option<FunctionId>>,
    /// One such call in two to the power of this runs. The rest are shed, unless they are suspects.
    pub shed_exponent: u32,
    /// With the same seed a request always gets the same decision, however often it is sent.
    pub seed: u64,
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

/// Watches application code from outside. `enter` and `leave` are on the hot path.
pub trait Monitor: Send {
    /// A monotonic clock. It steers only decisions that go into the epoch's [`Plan`](crate::Plan).
    fn elapsed(&self) -> Duration {
        Duration::ZERO
    }

    /// The wall clock, for the spans of traced calls.
    fn unix_micros(&self) -> u64 {
        0
    }

    /// A run or a check that takes longer than this is reported. It is asked once.
    fn slow_time(&self) -> Duration {
        Duration::MAX
    }

    fn enter(&self, _running: Running) {}

    fn leave(&self) {}

    /// Called on the owner of a call's ID when the call has its final answer. Both are encoded. The
    /// simulator uses it to learn of calls whose IDs expire before any client hears the answer.
    fn finished(&self, _id: &[u8], _call: &[u8], _answer: &[u8]) {}

    /// A timer has run, on the owner of its entity. The simulator learns so, since no client does.
    fn timer_ran(&self, _describe: &dyn Fn() -> TimerRun) {}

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
