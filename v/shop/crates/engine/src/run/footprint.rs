//! The entities that a run came to, which the transaction's next run will probably need.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Run;
use crate::model::encoding::{append, read_all};
use crate::model::extent::CopyExtent;
use crate::model::key::KeyRef;
use crate::model::map::Spans;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct CopyRequest<'a> {
    #[serde(borrow)]
    pub(crate) key: KeyRef<'a>,
    pub(crate) extent: CopyExtent,
    pub(crate) spans: Spans<'a>,
    pub(crate) may_write: bool,
}

impl<'a> CopyRequest<'a> {
    pub(crate) fn to_write(key: KeyRef<'a>, extent: CopyExtent) -> Self {
        Self { key, extent, spans: Spans::default(), may_write: true }
    }

    /// Equal for two that ask for the same. Keys with one prefix differ in only 48 bits of their hash, so
    /// they must be compared too.
    fn identity(self) -> (u64, (u8, u64), bool) {
        let Self { key, extent, spans, may_write } = self;
        let hash =
            if spans.is_empty() { key.hash() } else { xxh3_64_with_seed(spans.0, key.hash()) };
        (hash, extent.parts(), may_write)
    }
}

/// In a message or a plan it lacks `may_write`, since a replay may write whatever it has.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "ByteBuf", into = "ByteBuf")]
pub(crate) struct Footprint {
    entries: Vec<Entry>,
    bytes: Vec<u8>,
    encoded_bytes: usize,
}

/// A [`CopyRequest`] whose key and spans lie among its footprint's bytes.
#[derive(Clone, Debug)]
struct Entry {
    hash: u64,
    key: Range<usize>,
    spans_end: usize,
    extent: CopyExtent,
    may_write: bool,
}

impl From<Footprint> for ByteBuf {
    fn from(footprint: Footprint) -> Self {
        let mut bytes = Vec::with_capacity(footprint.bytes());
        footprint.iter().for_each(|it| append(&mut bytes, &(it.key, it.extent, it.spans)));
        bytes.into()
    }
}

impl From<ByteBuf> for Footprint {
    fn from(bytes: ByteBuf) -> Self {
        let mut footprint = Self::default();
        for (key, extent, spans) in read_all(&bytes) {
            footprint.push(CopyRequest { key, extent, spans, may_write: true });
        }
        footprint
    }
}

impl Footprint {
    /// Makes room for so many more entries with short keys.
    pub(crate) fn reserve(&mut self, entries: usize) {
        self.entries.reserve(entries);
        self.bytes.reserve(entries * 24);
    }

    #[inline]
    pub(crate) fn push(&mut self, CopyRequest { key, extent, spans, may_write }: CopyRequest) {
        let (hash, start) = (key.hash(), self.bytes.len());
        self.bytes.extend_from_slice(key.bytes());
        let key = start..self.bytes.len();
        self.bytes.extend_from_slice(spans.0);
        self.entries.push(Entry { hash, key, spans_end: self.bytes.len(), extent, may_write });
        // The hash, the extent and two lengths, which take more bytes as they grow.
        let length = self.bytes.len() - start;
        let fixed = match extent {
            CopyExtent::Row => 12,
            CopyExtent::LargeFields(_) => 13,
            CopyExtent::Named(..) => 23,
        };
        self.encoded_bytes += fixed + length + length / 128;
    }

    pub(crate) fn add(&mut self, run: &Run) {
        self.reserve(run.touches.len().saturating_sub(self.entries.len()));
        self.add_missing(run.touches.iter().map(|(key, touch)| CopyRequest {
            key: key.as_ref(),
            extent: touch.extent,
            spans: touch.map_reads.spans(),
            may_write: touch.may_write(),
        }));
    }

    fn add_missing<'a>(&mut self, copy_requests: impl Iterator<Item = CopyRequest<'a>>) {
        let mut known = Vec::from_iter(self.iter().map(CopyRequest::identity).zip(0..));
        known.sort_unstable();
        for copy_request in copy_requests {
            let identity = copy_request.identity();
            let from_first = &known[known.partition_point(|it| it.0 < identity)..];
            let mut alike = from_first.iter().take_while(|it| it.0 == identity);
            if !alike.any(|it| self.get(it.1).key.bytes() == copy_request.key.bytes()) {
                self.push(copy_request);
            }
        }
    }

    /// The most that its encoding takes.
    pub(crate) fn bytes(&self) -> usize {
        self.encoded_bytes
    }

    pub(crate) fn get(&self, at: usize) -> CopyRequest<'_> {
        let Entry { hash, ref key, spans_end, extent, may_write } = self.entries[at];
        let spans = Spans(&self.bytes[key.end..spans_end]);
        CopyRequest {
            key: KeyRef::from_parts(hash, &self.bytes[key.clone()]),
            extent,
            spans,
            may_write,
        }
    }

    /// An entity may come more than once.
    pub(crate) fn iter(&self) -> impl Iterator<Item = CopyRequest<'_>> {
        (0..self.entries.len()).map(|at| self.get(at))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The second would never be fetched, and its transaction deferred for ever.
    #[test]
    fn an_entity_is_not_taken_for_another_with_the_same_hash() {
        let mut footprint = Footprint::default();
        for key in [b"type7-1", b"type7-2", b"type7-1", b"type7-2"] {
            let request = CopyRequest::to_write(KeyRef::from_parts(1, key), CopyExtent::Row);
            footprint.add_missing([request].into_iter());
        }
        assert_eq!(footprint.iter().count(), 2);
    }
}
