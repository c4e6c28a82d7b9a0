//! A request that the workers come to rest, so that another version can take their place.
//!
//! Only the version that ran an epoch may replay it. So while a hold stands, workers leave the input
//! in the log, finish what they carry, and take a checkpoint. Then their cuts say that they are
//! [resting](crate::Cut::quiesced): there is nothing left to replay but empty epochs.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// Like an intent it is only advice, and lapses unless it is repeated. So an upgrade that dies
/// costs a pause, and nobody has to clean up after it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Drain {
    /// The [`version_hash`] of the version that is to take over, and so need not wait.
    pub successor: Option<u64>,
}

/// What the control log calls a version of the application.
pub fn version_hash(version: &str) -> u64 {
    xxh3_64(version.as_bytes())
}
