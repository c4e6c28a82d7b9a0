//! What a worker sends to a gateway.

use bytes::Bytes;
use epochwright_engine::Malformed;
use serde::{Deserialize, Serialize};

use crate::{EpochAttempt, TimingFrame};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WorkerFrame {
    /// The rest of the frame is whole replies, which must be [held](crate::HeldReplies).
    Replies(EpochAttempt),
    /// The worker has read that this attempt's cut was accepted.
    Confirmed(EpochAttempt),
    Timing(TimingFrame),
    /// A worker repeats this while it has too little memory for its partitions, so that no epoch can run.
    OutOfMemory,
}

impl WorkerFrame {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a vector takes any write")
    }

    /// Also returns the rest of the frame.
    pub fn decode(frame: &Bytes) -> Result<(Self, Bytes), Malformed> {
        let (head, rest) =
            postcard::take_from_bytes(frame).map_err(|_| Malformed("frame from a worker"))?;
        Ok((head, frame.slice_ref(rest)))
    }
}
