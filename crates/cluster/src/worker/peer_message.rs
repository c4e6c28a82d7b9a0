//! A message from one worker to another outside the steps. It may be lost, which only costs time.

use bytes::Bytes;
use epochwright_engine::{Malformed, WorkerIndex};
use serde::{Deserialize, Serialize};

use super::checkpoint::keeper::KeeperReport;
use super::epoch::reply_route::ReplyFrames;
use crate::control::encoding::parts::Label;
use crate::{EpochAttempt, TakenRecord, ViewNumber};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerMessage {
    pub to: WorkerIndex,
    /// The receiver's incarnation. Another process at its address ignores the message, since it may
    /// follow another log.
    pub(super) incarnation: u64,
    pub(super) payload: Payload,
    #[serde(skip)]
    pub can_wait: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Payload {
    /// From a hub to its spokes: the control log has this record.
    Control { offset: u64, bytes: Bytes },
    /// From members to the one that sends their part of each cut.
    Reports { view: ViewNumber, reports: Vec<Report> },
    /// From a member that owns nothing, by its place in the home view, to worker 0.
    Kept { view: ViewNumber, from: WorkerIndex, report: KeeperReport },
    /// From a spoke to its hub, after every epoch: its replies, if it has any, and the records that it took.
    Replies { attempt: EpochAttempt, frames: ReplyFrames, taken: Vec<TakenRecord> },
}

/// What one member adds to one epoch's cut.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Report {
    pub(crate) worker: WorkerIndex,
    /// It may have started calls or timers.
    pub(crate) is_work: bool,
    pub(crate) label: Label,
    /// Its output, if the label says that it is attached.
    pub(crate) attachment: Bytes,
}

impl PeerMessage {
    pub fn is_control(&self) -> bool {
        matches!(self.payload, Payload::Control { .. })
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a vector takes any write")
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        postcard::from_bytes(bytes).map_err(|_| Malformed("message from a peer"))
    }
}
