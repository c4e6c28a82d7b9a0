//! A request that the workers drain, so that another version of the application can replace them.
//!
//! Only the version that ran an epoch may replay it. So during a drain, workers leave new input in
//! the log, finish their deferred calls, and take a checkpoint. Their cuts then say that they are
//! [quiesced](crate::Cut::quiesced): only empty epochs are left to replay.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// A drain request is only advice, and expires unless it is repeated. An upgrade command that dies
/// therefore causes a pause, and leaves nothing to clean up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Drain {
    /// The [`version_hash`] of the new version. Workers of that version ignore the request.
    pub successor: Option<u64>,
}

/// Identifies a version of the application in the control log.
pub fn version_hash(version: &str) -> u64 {
    xxh3_64(version.as_bytes())
}
