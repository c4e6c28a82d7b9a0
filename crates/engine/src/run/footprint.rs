//! The entities that a run came to, which the transaction's next run will probably need.

use serde::{Deserialize, Serialize};

use super::Run;
use crate::model::encoding::{append, read_all};
use crate::model::extent::CopyExtent;
use crate::model::key::KeyRef;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct CopyRequest<'a> {
    #[serde(borrow)]
    pub(crate) key: KeyRef<'a>,
    pub(crate) extent: CopyExtent,
    pub(crate) may_write: bool,
}

impl<'a> CopyRequest<'a> {
    pub(crate) fn to_write(key: KeyRef<'a>, extent: CopyExtent) -> Self {
        Self { key, extent, may_write: true }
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
    pub(crate) fn push(&mut self, CopyRequest { key, extent, may_write }: CopyRequest) {
        append(&mut self.entries, &(key, extent));
        self.may_write.push(may_write);
    }

    pub(crate) fn add(&mut self, run: &Run) {
        let mut known =
            Vec::from_iter(self.iter().map(|it| (it.key.hash(), it.extent, it.may_write)));
        known.sort_unstable();
        for (key, touch) in run.touches.iter() {
            let (extent, may_write) = (touch.extent, touch.may_write());
            if known.binary_search(&(key.hash(), extent, may_write)).is_err() {
                self.push(CopyRequest { key: key.as_ref(), extent, may_write });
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
        entries.map(|((key, extent), may_write)| CopyRequest { key, extent, may_write })
    }
}
