//! How a connection to a worker begins.

use epochwright_engine::{GatewayId, Malformed};
use serde::{Deserialize, Serialize};

use crate::Member;

/// The first frame on every connection to a worker. A frame is a big-endian `u32` length, and then
/// that many bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Greeting {
    Peer(Member),
    /// The worker answers with frames of whole replies, and an empty frame after a silent second.
    Gateway(GatewayId),
    /// The worker answers this frame, and each later one, with its incarnation.
    Probe,
}

impl Greeting {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a vector takes any write")
    }

    pub fn decode(frame: &[u8]) -> Result<Self, Malformed> {
        postcard::from_bytes(frame).map_err(|_| Malformed("greeting"))
    }
}
