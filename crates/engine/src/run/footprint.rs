//! The entities that a run came to, which the transaction's next run will probably need.

use serde::{Deserialize, Serialize};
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

    /// Equal for two that ask for the same.
    fn identity(self) -> (u64, (u8, u64), bool) {
        let Self { key, extent, spans, may_write } = self;
        let hash =
            if spans.is_empty() { key.hash() } else { xxh3_64_with_seed(spans.0, key.hash()) };
        (hash, extent.parts(), may_write)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Footprint {
    #[serde(with = "serde_bytes")]
    entries: Vec<u8>,
    /// One for each entry. A plan leaves them out, and a replay may write whatever it has.
    #[serde(skip)]
    may_write: Vec<bool>,
}

impl Footprint {
    pub(crate) fn push(&mut self, CopyRequest { key, extent, spans, may_write }: CopyRequest) {
        append(&mut self.entries, &(key, extent, spans));
        self.may_write.push(may_write);
    }

    pub(crate) fn add(&mut self, run: &Run) {
        let mut known = Vec::from_iter(self.iter().map(CopyRequest::identity));
        known.sort_unstable();
        for (key, touch) in run.touches.iter() {
            let (extent, may_write) = (touch.extent, touch.may_write());
            let copy_request = CopyRequest {
                key: key.as_ref(),
                extent,
                spans: touch.map_reads.spans(),
                may_write,
            };
            if known.binary_search(&copy_request.identity()).is_err() {
                self.push(copy_request);
            }
        }
    }

    pub(crate) fn bytes(&self) -> usize {
        self.entries.len()
    }

    /// An entity may come more than once.
    pub(crate) fn iter(&self) -> impl Iterator<Item = CopyRequest<'_>> {
        let may_write = self.may_write.iter().copied().chain(std::iter::repeat(true));
        let entries = read_all(&self.entries).zip(may_write);
        entries.map(|((key, extent, spans), may_write)| CopyRequest {
            key,
            extent,
            spans,
            may_write,
        })
    }
}
