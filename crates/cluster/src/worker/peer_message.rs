//! A message from one worker to another outside the steps. It may be lost, which only costs time.

use bytes::Bytes;
use epochwright_engine::{Epoch, Malformed, WorkerIndex};
use serde::{Deserialize, Serialize};

use super::epoch::reply_route::ReplyFrames;
use crate::{EpochAttempt, InputRecord, Output, ViewNumber};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerMessage {
    pub to: WorkerIndex,
    /// The receiver's incarnation. Another process at its address ignores the message, since it may
    /// follow another log.
    pub(super) incarnation: u64,
    pub(super) payload: Payload,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Payload {
    /// From a hub to its spokes: the control log has this record.
    Control { offset: u64, bytes: Bytes },
    /// From members to worker 0, by way of hubs: what the cuts need.
    Logged { view: ViewNumber, inputs: Vec<Logged>, outputs: Vec<Recorded> },
    /// From a spoke to its hub, after every epoch: its replies, if it has any.
    Replies { attempt: EpochAttempt, frames: ReplyFrames },
}

/// What one shard gave one epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Logged {
    pub(crate) epoch: Epoch,
    pub(crate) shard: u16,
    pub(crate) records: Vec<InputRecord>,
    /// Every record before this offset has run, in that epoch or an earlier one.
    pub(crate) end: u64,
}

/// One worker's report for one epoch's cut.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Recorded {
    pub(crate) epoch: Epoch,
    pub(crate) worker: WorkerIndex,
    /// `None` if it wrote nothing.
    pub(crate) output: Option<Output>,
    /// Its bytes, if it is to be attached.
    pub(crate) attachment: Option<Bytes>,
}

impl PeerMessage {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a vector takes any write")
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        postcard::from_bytes(bytes).map_err(|_| Malformed("message from a peer"))
    }
}
