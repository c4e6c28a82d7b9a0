//! The wire format of calls and replies in the public API.
//!
//! Every key and request ID begins with the name of the run, so runs can share a cluster: in run
//! `k3x9`, wallet 7 is `k3x9-w7` and request 7 is `k3x9-7`.

mod envelope;
mod event;
mod reply;
mod request;

pub(crate) use event::Event;
pub(crate) use reply::ParsedReply;

const WALLET: &str = "w";
const PROMOTER: &str = "p";
const SEAT: &str = "s";
const FLOOR: &str = "f";
const SECTION: &str = "b";
const HOLD: &str = "h";
const REQUEST: &str = "";

/// Writes and reads the messages of one run.
pub(crate) struct Wire {
    prefix: String,
    wallet_prefix: String,
}

impl Wire {
    /// `run` must need no escaping, in JSON or in a path.
    pub(crate) fn new(run: &str, wallets_of: Option<&str>) -> Self {
        Self { prefix: format!("{run}-"), wallet_prefix: format!("{}-", wallets_of.unwrap_or(run)) }
    }

    fn prefix(&self, kind: &str) -> &str {
        if kind == WALLET { &self.wallet_prefix } else { &self.prefix }
    }
}
