//! A message from one worker to another outside the steps. It may be lost, which only costs time.

use bytes::Bytes;
use epochwright_engine::{Malformed, WorkerIndex};
use serde::{Deserialize, Serialize};

use super::epoch::input_reader::Logged;
use super::epoch::recorder::Recorded;
use crate::ViewNumber;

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
}

impl PeerMessage {
    pub fn describe(&self, say: impl Fn(std::fmt::Arguments)) {
        if let Payload::Logged { inputs, outputs, .. } = &self.payload {
            inputs.iter().for_each(|it| say(format_args!("input {} {}", it.epoch, it.shard)));
            outputs.iter().for_each(|it| say(format_args!("output {} {}", it.epoch, it.worker)));
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a vector takes any write")
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        postcard::from_bytes(bytes).map_err(|_| Malformed("message from a peer"))
    }
}
