//! Filling a step's parcels, and reading them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Facts, Outbox, WorkerIndex};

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
        self.facts.messages += 1;
        append(&mut self.parcels[usize::from(to)], message);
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

pub(crate) fn append(buffer: &mut impl std::io::Write, item: &impl Serialize) {
    postcard::to_io(item, buffer).expect("memory takes any write");
}

/// Reads what an engine wrote with [`append`].
pub(crate) fn read_all<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || {
        (!bytes.is_empty()).then(|| {
            let item;
            (item, bytes) = postcard::take_from_bytes(bytes).expect("bytes from another engine");
            item
        })
    })
}
