//! A copy of an input record, which a gateway sends to the shard's reader as it appends the record.
//! With it an epoch can run while the append is in flight. It may be lost, or ignored.

use bytes::Bytes;
use epochwright_engine::Malformed;
use serde::{Deserialize, Serialize};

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
