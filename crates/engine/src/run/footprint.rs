//! The entities that a run came to, which the transaction's next run will probably need.

use serde::{Deserialize, Serialize};

use super::Run;
use crate::model::encoding::{append, read_all};
use crate::model::key::KeyRef;
use crate::model::need::Need;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Want<'a> {
    #[serde(borrow)]
    pub(crate) key: KeyRef<'a>,
    pub(crate) need: Need,
    pub(crate) may_write: bool,
}

impl<'a> Want<'a> {
    pub(crate) fn to_write(key: KeyRef<'a>, need: Need) -> Self {
        Self { key, need, may_write: true }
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
    pub(crate) fn push(&mut self, Want { key, need, may_write }: Want) {
        append(&mut self.entries, &(key, need));
        self.may_write.push(may_write);
    }

    pub(crate) fn add(&mut self, run: &Run) {
        let mut known =
            Vec::from_iter(self.iter().map(|it| (it.key.hash(), it.need, it.may_write)));
        known.sort_unstable();
        for (key, touch) in run.touches.iter() {
            let (need, may_write) = (touch.need, touch.may_write());
            if known.binary_search(&(key.hash(), need, may_write)).is_err() {
                self.push(Want { key: key.as_ref(), need, may_write });
            }
        }
    }

    pub(crate) fn bytes(&self) -> usize {
        self.entries.len()
    }

    /// An entity may come more than once.
    pub(crate) fn iter(&self) -> impl Iterator<Item = Want<'_>> {
        let may_write = self.may_write.iter().copied().chain(std::iter::repeat(true));
        let entries = read_all(&self.entries).zip(may_write);
        entries.map(|((key, need), may_write)| Want { key, need, may_write })
    }
}
