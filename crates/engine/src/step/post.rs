//! Filling a step's parcels, and reading them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::model::encoding::{append, read_all};
use crate::{Facts, Outbox, WorkerIndex};

/// What a step usually sends in all. A parcel starts with its share, so that it is seldom moved.
const USUAL_STEP_BYTES: usize = 128 << 10;

/// An outbox that is being filled. What a parcel holds depends on the phase, which all workers share.
pub(crate) struct Post {
    parcels: Vec<Vec<u8>>,
    pub(crate) facts: Facts,
}

impl Post {
    pub(crate) fn new(workers: u16) -> Self {
        Self { parcels: vec![Vec::new(); workers.into()], facts: Facts::default() }
    }

    pub(crate) fn send(&mut self, to: WorkerIndex, message: &impl Serialize) {
        let (workers, parcel) = (self.parcels.len(), &mut self.parcels[usize::from(to)]);
        if parcel.is_empty() {
            parcel.reserve(USUAL_STEP_BYTES / workers);
        }
        append(parcel, message);
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.parcels.iter().all(Vec::is_empty) && self.facts == Facts::default()
    }

    pub(crate) fn finish(self) -> Outbox {
        Outbox { parcels: self.parcels.into_iter().map(Bytes::from).collect(), facts: self.facts }
    }
}

/// Every message of a step, with its sender.
pub(crate) fn messages<'a, M: Deserialize<'a>>(
    parcels: &'a [Bytes],
) -> impl Iterator<Item = (WorkerIndex, M)> {
    (0..).zip(parcels).flat_map(|(from, parcel)| read_all(parcel).map(move |item| (from, item)))
}

/// A guess at how much room to reserve.
pub(crate) fn likely_messages(parcels: &[Bytes]) -> usize {
    parcels.iter().map(|parcel| parcel.len().min(1 << 20) / 48).sum()
}
