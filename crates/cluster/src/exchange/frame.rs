//! What one worker sends another in one hop, and its form on the wire.

use std::sync::Arc;

use bytes::Bytes;
use epochwright_engine::{Epoch, Malformed, WorkerIndex};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::ViewNumber;

/// Identifies a step uniquely, since a view attempts each epoch once. Later steps compare higher.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StepId {
    pub view: ViewNumber,
    pub epoch: Epoch,
    /// From 1, or [`HAND_OUT`](Self::HAND_OUT).
    pub step: u32,
}

impl StepId {
    /// The number of the exchange that takes the place of an opening. It stays within each machine.
    pub const HAND_OUT: u32 = 0;

    pub fn is_hand_out(self) -> bool {
        self.step == Self::HAND_OUT
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Hop {
    ToHub,
    Row,
    Column,
    FromHub,
    /// The only hop of a hand-out.
    HandOut,
}

impl Hop {
    pub(super) fn next(self) -> Option<Self> {
        [Self::Row, Self::Column, Self::FromHub].get(self as usize).copied()
    }
}

/// All messages from one engine to another in one step. Empty batches are not sent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MessageBatch {
    pub from: WorkerIndex,
    pub to: WorkerIndex,
    pub bytes: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame<F> {
    pub step: StepId,
    pub hop: Hop,
    pub from: WorkerIndex,
    pub to: WorkerIndex,
    /// It is large, and all frames that a worker sends in one hop share it.
    pub summary: Arc<F>,
    pub message_batches: Vec<MessageBatch>,
}

/// Precedes the bytes of the message batches, which are separate so that decoding need not copy
/// them.
#[derive(Serialize, Deserialize)]
struct Head<F> {
    step: StepId,
    hop: Hop,
    from: WorkerIndex,
    to: WorkerIndex,
    summary: F,
    /// Sender, receiver and length.
    message_batches: Vec<(WorkerIndex, WorkerIndex, usize)>,
}

impl<F: Serialize + DeserializeOwned> Frame<F> {
    pub fn encode(&self, out: &mut Vec<u8>) {
        self.encode_head(out);
        self.message_batches
            .iter()
            .for_each(|message_batch| out.extend_from_slice(&message_batch.bytes));
    }

    /// Encodes everything except the bytes of the message batches, which must follow in order.
    pub fn encode_head(&self, out: &mut Vec<u8>) {
        let Self { step, hop, from, to, ref summary, ref message_batches } = *self;
        let lengths = message_batches.iter().map(|p| (p.from, p.to, p.bytes.len())).collect();
        postcard::to_io(&Head { step, hop, from, to, summary, message_batches: lengths }, out)
            .expect("a vector takes any write");
    }

    pub fn decode(bytes: &Bytes) -> Result<Self, Malformed> {
        const MALFORMED: Malformed = Malformed("frame from a peer");
        let (Head { step, hop, from, to, summary, message_batches: lengths }, mut rest) =
            postcard::take_from_bytes(bytes).map_err(|_| MALFORMED)?;
        let mut message_batches = Vec::with_capacity(lengths.len());
        for (from, to, length) in lengths {
            let message_batch = rest.split_off(..length).ok_or(MALFORMED)?;
            message_batches.push(MessageBatch { from, to, bytes: bytes.slice_ref(message_batch) });
        }
        rest.is_empty()
            .then_some(Self { step, hop, from, to, summary, message_batches })
            .ok_or(MALFORMED)
    }
}
