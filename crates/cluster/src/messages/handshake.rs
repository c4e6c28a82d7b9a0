//! How a connection to a worker begins.

use std::time::Duration;

use epochwright_engine::{GatewayId, Malformed};
use serde::{Deserialize, Serialize};

use crate::Member;

/// The first frame on every connection to a worker. A frame is a big-endian `u32` length, and then
/// that many bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Handshake {
    /// From this worker to the member with this incarnation. Later frames are those of the exchange.
    Peer(Member, u64),
    /// The worker answers with [`WorkerFrame`](crate::WorkerFrame)s, and an empty frame after each
    /// [`KEEPALIVE`](Self::KEEPALIVE) of silence.
    Gateway(GatewayId),
    /// From a gateway that cannot reach the member with this incarnation. The worker connects to
    /// that member in the gateway's name, answers with an empty frame, and relays everything that
    /// follows.
    ReplyRelay(GatewayId, u64),
    /// The worker answers this frame, and each later one, with its incarnation. After that comes a
    /// copy of each later frame.
    Probe,
    /// The worker answers with one frame of [`WorkerStats`](crate::WorkerStats).
    WorkerStats,
    /// From a gateway to the member with this incarnation. Its later frames are each a
    /// [`Preview`](crate::Preview), and get no answer.
    Previews(u64),
    /// From a gateway to the member with this incarnation. Its later frames are each a
    /// [`ReadBatch`](crate::ReadBatch), and the worker answers as it does to `Gateway`.
    Reads(GatewayId, u64),
    /// From a standby to the owner with this incarnation. Later frames have a length of eight bytes. The next
    /// is a [`Subscription`](crate::Subscription), and the owner answers with a frame for each output.
    Feed(u64),
    /// From a gateway to the member with this incarnation, for the request IDs that have this prefix and a
    /// final reply. The worker's frames add up to a JSON array of arrays, which hold the rest of each ID.
    /// An empty frame ends them.
    RequestIds(String, u64),
    /// From a worker to the peer with this incarnation. Later frames have a length of eight bytes. The next is a
    /// [`CopyRequest`](crate::CopyRequest). The peer answers with a frame for each partition that it gives, and
    /// with empty ones while it has none ready. It then closes the connection.
    Copies(u64),
    /// From a worker to the keeper with this incarnation, for the indexes of large values. One frame follows
    /// each way, with a length of eight bytes: the snapshots' `HintRequest`, and their `HintAnswer`.
    Hints(u64),
}

impl Handshake {
    pub const KEEPALIVE: Duration = Duration::from_millis(250);

    /// Whether the worker with this incarnation may accept the connection. Whatever can affect its
    /// epochs must name it, and only those who have read it in a view can do that.
    pub fn is_for(&self, incarnation: u64) -> bool {
        match self {
            Self::Peer(_, wanted)
            | Self::Previews(wanted)
            | Self::Reads(_, wanted)
            | Self::RequestIds(_, wanted)
            | Self::Copies(wanted)
            | Self::Hints(wanted)
            | Self::Feed(wanted) => *wanted == incarnation,
            Self::Gateway(_) | Self::ReplyRelay(..) | Self::Probe | Self::WorkerStats => true,
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a vector takes any write")
    }

    pub fn decode(frame: &[u8]) -> Result<Self, Malformed> {
        postcard::from_bytes(frame).map_err(|_| Malformed("handshake"))
    }
}

#[test]
fn a_peer_that_dials_an_earlier_process_at_this_address_is_refused() {
    let handshake = Handshake::decode(&Handshake::Peer(Member::default(), 7).encode()).unwrap();
    assert!(handshake.is_for(7) && !handshake.is_for(8));
}
