//! The entities that a run came to, which the transaction's next run will probably need.

use serde::{Deserialize, Serialize};

use super::{Need, Run};
use crate::key::KeyRef;
use crate::post::{append, read_all};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Footprint(#[serde(with = "serde_bytes")] Vec<u8>);

impl Footprint {
    pub(crate) fn push(&mut self, key: KeyRef, need: Need) {
        append(&mut self.0, &(key, need));
    }

    pub(crate) fn add(&mut self, run: &Run) {
        let mut known = Vec::from_iter(self.iter().map(|(key, need)| (key.hash(), need)));
        known.sort_unstable();
        for (key, touch) in run.touches.iter() {
            if known.binary_search(&(key.hash(), touch.need)).is_err() {
                self.push(key.as_ref(), touch.need);
            }
        }
    }

    pub(crate) fn bytes(&self) -> usize {
        self.0.len()
    }

    /// An entity may come more than once.
    pub(crate) fn iter(&self) -> impl Iterator<Item = (KeyRef<'_>, Need)> {
        read_all(&self.0)
    }
}
