//! An output that is too large for its cut goes into a shard, in *pieces*. They are stored data.
//!
//! ```text
//! piece = TAG, a checksum of the body: u64, the body
//! ```

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

/// The first byte of a piece, where a record of calls has its format.
pub const TAG: u8 = 0x80;
pub const HEADER_BYTES: usize = 1 + 8;

pub fn encode(body: &[u8]) -> Bytes {
    [&[TAG], &xxh3_64(body).to_le_bytes()[..], body].concat().into()
}

/// `None` for a record of calls, and for a damaged record of either kind.
pub fn body(record: &[u8]) -> Option<&[u8]> {
    let ([TAG, checksum @ ..], body) = record.split_first_chunk::<HEADER_BYTES>()? else {
        return None;
    };
    (*checksum == xxh3_64(body).to_le_bytes()).then_some(body)
}
