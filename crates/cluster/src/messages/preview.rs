//! A copy of an input record, which a gateway sends to the shard's reader as it appends the record.
//! With it an epoch can run while the append is in flight. It may be lost, or ignored.

use bytes::Bytes;
use epochwright_engine::{Malformed, WorkerIndex};
use serde::{Deserialize, Serialize};

use crate::View;
use crate::exchange::Routes;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Preview {
    pub shard: u16,
    /// The shard had reached this offset before the append began, so the record lands no earlier.
    pub earliest: u64,
    pub record: Bytes,
}

impl Preview {
    /// A larger record comes only through the log.
    pub const MAX_RECORD_BYTES: usize = 512 << 10;
    pub const MAX_ENCODED_BYTES: usize = Self::MAX_RECORD_BYTES + 32;

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a vector takes any write")
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        postcard::from_bytes(bytes).map_err(|_| Malformed("preview"))
    }
}

/// For each worker of a view, the shards from which its calls reach it without an opening. It may have none.
pub fn near_shards(view: &View, shards: u16) -> Vec<Vec<u16>> {
    let routes = Routes::of(view, 0);
    let hubs = routes.hub_numbers();
    let hub_of = |shard| hubs[usize::from(shard_reader(shard, shards.into(), hubs.len()))];
    hubs.iter().map(|hub| (0..shards).filter(|shard| hub_of(*shard) == *hub).collect()).collect()
}

/// Spreads the shards evenly, from the last worker down, since worker 0 has the cuts to write.
pub fn shard_reader(shard: u16, shards: usize, workers: usize) -> WorkerIndex {
    (workers - 1 - usize::from(shard) * workers / shards) as WorkerIndex
}
