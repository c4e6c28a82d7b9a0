//! A request that the workers drain, so that they can be stopped and another version started.
//!
//! Only the version that ran an epoch may replay it. So during a drain, workers leave new input in
//! the log, finish their deferred calls, and take a checkpoint. Their cuts then say that they are
//! [quiesced](crate::Cut::quiesced): only empty epochs are left to replay. An
//! [upgrade](super::upgrade) drains in the same way, but needs no request.

use serde::{Deserialize, Serialize};

/// A drain request is only advice, and expires unless it is repeated. A command that dies
/// therefore causes a pause, and leaves nothing to clean up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Drain {
    /// Workers of any other version ignore the request.
    pub version: u64,
}
