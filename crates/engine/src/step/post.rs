//! Filling a step's parcels, and reading them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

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

/// Encodes an item with postcard, more quickly than through `io::Write`.
#[inline]
pub fn append(buffer: &mut Vec<u8>, item: &impl Serialize) {
    postcard::serialize_with_flavor(item, Appending(buffer)).expect("memory takes any write");
}

struct Appending<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Appending<'_> {
    type Output = ();

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    /// Most writes are short numbers, for which a call to copy memory costs more than the copying.
    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [] => {}
            [a] => self.0.push(a),
            [a, b] => self.0.extend([a, b]),
            [a, b, c] => self.0.extend([a, b, c]),
            // Hashes.
            _ if bytes.len() == 8 => self.0.extend_from_slice(&bytes[..8]),
            _ if bytes.len() == 16 => self.0.extend_from_slice(&bytes[..16]),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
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
