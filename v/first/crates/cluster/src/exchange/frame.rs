//! What one worker sends another in one hop, and its form on the wire.

use bytes::Bytes;
use epochwright_engine::{Epoch, Malformed, WorkerIndex};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::ViewNumber;

/// Names a step for ever, since a view attempts each epoch once. Later steps compare higher.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StepId {
    pub view: ViewNumber,
    pub epoch: Epoch,
    /// From 1.
    pub step: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Hop {
    Row,
    Column,
}

/// What one engine says to another in one step. Empty parcels do not travel.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Parcel {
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
    pub facts: F,
    pub parcels: Vec<Parcel>,
}

/// Precedes the parcels' bytes, which are kept out of it so that decoding need not copy them.
#[derive(Serialize, Deserialize)]
struct Head<F> {
    step: StepId,
    hop: Hop,
    from: WorkerIndex,
    to: WorkerIndex,
    facts: F,
    /// Sender, receiver and length.
    parcels: Vec<(WorkerIndex, WorkerIndex, usize)>,
}

impl<F: Serialize + DeserializeOwned> Frame<F> {
    pub fn encode(&self, out: &mut Vec<u8>) {
        let Self { step, hop, from, to, ref facts, ref parcels } = *self;
        let lengths = parcels.iter().map(|p| (p.from, p.to, p.bytes.len())).collect();
        postcard::to_io(&Head { step, hop, from, to, facts, parcels: lengths }, &mut *out)
            .expect("a vector takes any write");
        for parcel in parcels {
            out.extend_from_slice(&parcel.bytes);
        }
    }

    pub fn decode(bytes: &Bytes) -> Result<Self, Malformed> {
        const MALFORMED: Malformed = Malformed("frame from a peer");
        let (Head { step, hop, from, to, facts, parcels: lengths }, mut rest) =
            postcard::take_from_bytes(bytes).map_err(|_| MALFORMED)?;
        let mut parcels = Vec::with_capacity(lengths.len());
        for (from, to, length) in lengths {
            let parcel = rest.split_off(..length).ok_or(MALFORMED)?;
            parcels.push(Parcel { from, to, bytes: bytes.slice_ref(parcel) });
        }
        rest.is_empty().then_some(Self { step, hop, from, to, facts, parcels }).ok_or(MALFORMED)
    }
}
