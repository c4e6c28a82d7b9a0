//! What a worker tells the console about itself. Nothing depends on it.

use std::time::Duration;

use epochwright_engine::{FunctionStats, Malformed};
use serde::{Deserialize, Serialize};

use crate::ViewNumber;

/// Counts are since the worker's process began.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WorkerStats {
    pub uptime_seconds: f64,
    /// The time for which its engine had work.
    pub busy_seconds: f64,
    pub committed: u64,
    pub aborted: u64,
    pub epochs: u64,
    pub steps: u64,
    /// How many epochs had 1, 2, ... steps. The last entry also counts all longer ones.
    pub epochs_by_steps: [u64; 32],
    /// How many transactions took 1, 2, ... epochs. The same goes for the last entry.
    pub epochs_to_finish: [u64; 8],
    pub straggler_steps: Vec<StragglerSteps>,
    pub checkpoint_age_seconds: Option<f64>,
    /// Its most visited entities in the last few seconds, hottest first.
    pub hottest: Vec<HotEntity>,
    /// The last few, oldest first.
    pub recoveries: Vec<Recovery>,
    /// The functions that ran in the last `function_seconds`, by names such as `seat.purchase`.
    #[serde(default)]
    pub functions: Vec<(String, FunctionStats)>,
    #[serde(default)]
    pub function_seconds: f64,
}

/// How often this worker waited for one peer alone, in one step of its epochs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StragglerSteps {
    /// From 1. Steps after [`MAX_STEP`](Self::MAX_STEP) count as that one.
    pub step: u32,
    pub peer: String,
    pub count: u64,
    /// The sum of those waits.
    pub seconds: f64,
}

impl StragglerSteps {
    pub const MAX_STEP: u32 = 8;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HotEntity {
    pub entity: String,
    pub key: String,
    /// Estimated from a sample.
    pub visits_per_second: f64,
}

/// One worker's recovery into one view.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Recovery {
    pub view: ViewNumber,
    /// The worker's uptime when it was done.
    pub at_seconds: f64,
    /// Workers, by name, compared with the view before.
    pub left: Vec<String>,
    pub joined: Vec<String>,
    pub rollback: Duration,
    pub load: Duration,
    pub replay: Duration,
}

impl WorkerStats {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a vector takes any write")
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        postcard::from_bytes(bytes).map_err(|_| Malformed("worker statistics"))
    }
}
