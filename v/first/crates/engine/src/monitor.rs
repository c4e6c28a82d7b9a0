//! What the engine cannot do for itself about application code: time it, and outlive it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Function, WorkerIndex};

/// A request ID, hashed: small enough for a signal handler to pass on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RequestHash(pub u64);

impl RequestHash {
    pub fn of(id: &str) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64(id.as_bytes()))
    }
}

/// The request whose code is running.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Running {
    pub request: RequestHash,
    /// It runs alone, on validated state, so whatever goes wrong is its own doing.
    pub on_trial: bool,
}

/// What the control log has decided about a request that hung or killed a worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ruling {
    /// Run it only on validated state, on this worker.
    Trial(WorkerIndex),
    /// Abort it without running it.
    SetAside,
}

/// Watches application code from outside. `enter` and `leave` are on the hot path.
pub trait Monitor: Send {
    /// A monotonic clock. It steers only decisions that go into the epoch's [`Plan`](crate::Plan).
    fn elapsed(&self) -> Duration {
        Duration::ZERO
    }

    fn enter(&self, _running: Running) {}

    fn leave(&self) {}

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
