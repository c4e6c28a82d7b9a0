//! Calls and replies as the public API spells them.
//!
//! Every key and request ID begins with the name of the run, so runs can share a cluster: in run
//! `k3x9`, wallet 7 is `k3x9-w7` and request 7 is `k3x9-7`.

mod reply;
mod request;

pub(crate) use reply::Heard;

const WALLET: &str = "w";
const PROMOTER: &str = "p";
const SEAT: &str = "s";
const FLOOR: &str = "f";
const SECTION: &str = "b";
const REQUEST: &str = "";

/// Writes and reads the messages of one run.
pub(crate) struct Wire {
    prefix: String,
}

impl Wire {
    /// `run` must need no escaping, in JSON or in a path.
    pub(crate) fn new(run: &str) -> Self {
        Self { prefix: format!("{run}-") }
    }
}
