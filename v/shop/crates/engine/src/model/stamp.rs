//! An epoch's number, time and randomness.

use serde::{Deserialize, Serialize};

/// Epochs count from 1. Epoch 0 is the empty state before the first.
pub type Epoch = u64;

/// The time and the randomness that an epoch's functions see.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Stamp {
    /// Microseconds since 1970. Never lower than the epoch before.
    #[serde(rename = "_0")]
    pub time: u64,
    #[serde(rename = "_1")]
    pub seed: u64,
}
