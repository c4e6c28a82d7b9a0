//! What the answer to a read depends on. A gateway needs that to share the read, and to watch it.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// Stands for an entity, whether or not that exists. Two entities with the same ID cost only a needless run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SourceId(pub u64);

impl SourceId {
    /// A gateway hashes the key of every write, so this is a quicker hash than the one that places entities.
    pub(crate) fn of(stored_key: &[u8]) -> Self {
        Self(xxh3_64(stored_key))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sources<'a> {
    /// The ID of each entity that the read came to, in little-endian order. Empty unless it is watched.
    #[serde(with = "serde_bytes")]
    pub entities: &'a [u8],
    pub time: bool,
    pub caller: bool,
}

impl Sources<'_> {
    pub fn ids(&self) -> impl ExactSizeIterator<Item = SourceId> {
        self.entities.as_chunks().0.iter().map(|id| SourceId(u64::from_le_bytes(*id)))
    }
}
